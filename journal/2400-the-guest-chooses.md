# 2400: The guest chooses among an old disk's pages

## The problem

A recovery on an old disk keeps its paged guests' local pages, and the pool may have another copy of each. The guest knows which one it saved, but it attaches only after the recovery. So the recovery guessed:

| Question | Guess | Where it failed |
|---|---|---|
| Which of two versions is later? | The local one if the disk knew the pool's segment, or knew both runs among its last 64. Otherwise the pool's | [N1971](bugs/1971-n1971-demoted-stale-pages-displace-current-ones.md) |
| Which of two copies of one version is good? | The pool's | [N2221](bugs/2221-n2221-a-damaged-pool-copy-displaces-an-intact-one.md) |
| Whose are the pages? | The guest whose mark one pool record had | [N1973](bugs/1973-n1973-damaged-pool-pages-cost-kept-ones.md), [N2040](bugs/2040-n2040-a-later-guests-lost-pages-are-zeros.md), [N2043](bugs/2043-n2043-an-earlier-guests-pool-pages-cost-the-present-ones.md), [N2047](bugs/2047-n2047-one-damaged-pool-page-holds-up-a-recovery.md), [N2222](bugs/2222-n2222-damaged-pool-pages-hold-up-a-recovery.md) |
| Is any page current, if the guest has counted more swap-outs than the disk? | None | [N2401](bugs/2401-n2401-an-old-disk-that-passes-for-current-costs-every-page.md) |

Each fix had made a guess more elaborate. `ShuffledDisks` swaps a host's disk at random beneath a guest. With those guesses, 5 of its 336 seeds lost pages that had survived (simulated).

## The decision

| The pool's copy, beside a kept page | What the recovery does |
|---|---|
| Another version, of the same run | The later one stays. A run counts its versions up |
| Another version, of another run | Both stay. The local record is a *contender* until the guest attaches, and the guest's notes choose |
| The same version | It reads the pool's copy, which then replaces the local one. If that is damaged and the local record is good, the local one stays. It waits for a pool that does not answer |

A contender takes local NVM and an index entry, but no quota. Nothing reads or moves it. It outlasts restarts and further recoveries, and goes when a guest attaches, or the VM's pages are freed.

The recovery no longer asks whose the pages are. The first guest with this VM's signature gets the VM, and each read checks the record's mark, as it did before. So tenants stay apart. Another guest's record is now a lost page, where it was a damaged one that a guest would wait for.

Nothing depends on how a release issued its versions, so the pages of 0.1.0 to 0.3.0 are treated alike. The list of seeds, the known segments, the search for a mark with its order to discard, and the passing of a VM to a later guest are gone.

## The options

| Option | For | Against |
|---|---|---|
| An order of all versions: the incarnation and the run's number in the high bits | No page is ever in doubt, so nothing takes extra room | Two runs on copies of one disk can have the same number. With 36 random bits left, a million pages on each copy share a version of one page about once in 70,000 such cases, and that is a **wrong page**. With today's 62 bits it is once in 5 × 10^12. And the versions of earlier releases would still have no order (on paper) |
| A list of each run's seed | Decides most cases at once | It was there. An old disk does not know the later runs, which is the usual case |
| Every kept page is a contender | The recovery decides nothing at all | A stopped guest would pin all of its local pages, and not only those that the pool contests (on paper) |
| Contenders as the index's fallbacks | No new field in the journal | Any move drops a fallback, and each look-up by extent scans them all (from the code) |
| **An order within a run, and contenders between runs** | No guess, whichever release wrote the pages | The costs below |

Two versions count as one run's if they are less than 2^36 apart. Two runs begin that close once in 30 million times.

## What it costs

- Contenders hold their room while their QEMU is stopped: [N2403](bugs/2403-n2403-a-stopped-guests-contenders-fill-the-disk.md).
- They free no room for the index during the recovery, so the recovery first moves the kept records of its emptiest extents together. If that is not enough, it waits: [N2041](bugs/2041-n2041-kept-pages-go-for-room-that-is-not-needed.md).
- The recovery reads each pool page that the old disk has too, in one request a segment. It skips that after a reboot, which has ended the guests. This was not timed on a large disk.
- Disk format 9 has two more fields.

## What failed

- Holding every read of a recovered VM until a guest was accepted. Simulated clients that use a memory VM without a pager hung. Reads now wait from when a pager attaches.
- `ShuffledDisks` first took a copy's pages from the index, which can be a commit behind the disk. One seed of 1,000 then missed a page that the copy had just moved to the pool.
- Contenders without that compaction. A tester (a model) showed that the plainest case then needed an order: 8 MiB of NVM, one guest, one restart since the copy, and all pages saved again. It now serves in 0.1 s, also with 16,000 pages of 400 bytes (simulated).
- Taking a timeout of the pool's copy for damage. The same tester's outage of 40 s left 53 of 455 pool pages with only their local copy.
- The first fix of N2401 left a way to lose every page; see its page.
