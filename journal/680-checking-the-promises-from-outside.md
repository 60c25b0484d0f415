# Checking the promises from outside

[The list of promises](../tests/campaign/promises.md) has 109 rows: the 74 of the outside review, 14 that it had missed, and 21 that the documents have promised since. The campaign in `tests/campaign` checks them on real processes, on one machine.
Its author wrote none of the product. Run it as root with `make campaign SEEDS=FIRST..LAST`. A run takes about three minutes, and a seed repeats the choices but not the timing.

The checks below are in the order in which they were made, and each calls a bug open if it was open then. [The README](../docs/known-issues.md) lists those that still are.

## Why it was widened

On b3085a4, which has the review's 71 bugs, the review's own campaign found nothing in six new seeds (68001 to 68006, 1.25 million requests). Its spot checks held too. Only its three directed scripts failed (C13, and B3 twice).

These allowances are gone: the moment after a move, a rollback of under a second or within an outage, damage just after a commit, a very young host, a memory guest that is stopped for a damaged record on its host, and refusals because pool nodes cannot reach each other.

These were new, and each run's summary counts their use. [The third check](#the-third-check) has narrowed them:

- A swap disk's write may be refused when neither etcd nor a majority of the pool can record it (W4). So the scene `without-the-pool` no longer demands that a host with no other node saves an overwrite, only that it answers. It now demands the save while etcd is in reach, and `memory-guest-cut-off` demands that a memory guest runs on.
- A memory guest may wait for a damaged page, but only while `status` shows PAGE_UNREADABLE (L10).
- While a host's own disk fails every read, it may answer with EIO or refuse. Anything may wait for a slow link, but nothing may be refused for it.
- A daemon may exit as the runbook says: on a copy that was taken during a write, on a disk that cannot be read, and once on the traces of another start.

## What it found

The bug in the middle column is the one that the failure looks like. Each was matched by its fault and its symptom, and not traced in the code.

| Fault or scene | On b3085a4 | With the fixes |
|---|---|---|
| `bad-last-commit` | Stale pages (W3; seed 68044) | Held |
| `recent-disk`, `small-rollbacks` | Stale pages (W4; 68014) | Held |
| `replaced-pool-node` | 776 stale or freed pages came back (W7; 68042) | Held |
| `second-hypervisor` | A second QEMU and a neighbour got in (W2, S5; 68021) | Held |
| `etcd-emptied` | Every pool page was lost (W8; 68013) | Held, but for **N680** (68119). L15 showed until its fix (68127) |
| `etcd-restored` | A removed VM came back (W12; 68034) | Held. L17 showed until its fix (68169) |
| `short-file`, `foreign-file` | The file was used or changed (L1; 68014, 68032) | Held |
| `disk-returns` | The intact disk's pages were lost (L4; 68021) | **Broken** when the pool is all but full (L4's open part; 68167, 68168). Held at 70% (68171) |
| `retirements-at-once`, `drains-at-once`, `host-rm-beside-vm-add`, `host-adds-at-once` | Lost pages, one node left, a lost VM, shared numbers (L6, L8, B9; 68041, 68046) | Held |
| `failing-reads` | A memory guest was stopped (L10; 68027) | Held |
| `disk-lost-in-pool-outage` | Pages that showed in the pool were lost (L13; 68043) | Held |
| `dead-disk` | `status` did not show it (B7; 68047) | Held |
| `endless-request` | 190 MiB for one request (S1; 68044) | Held |
| `stolen-key` | Hosts were stopped, and lost pages (S2; 68024) | Nothing in two runs (68179, 68185), **although S2 is open.** Perhaps W7's fix refuses these forgeries, which name no incarnation. Count P68 as broken, and sharpen them |
| `split-pool`, `ragged-cut`, and the two scenes of links | Refusals (B3; 68049) | **Broken** (B3; 68164) |
| `slow-link` | Nothing, in a few tries | **Broken:** refusals at 2 Mbit/s (C7; 68152) |
| `drain-of-dead-records` | The drain never ended (C13) | Held |

Of six runs with the default mix of faults on b3085a4, four failed (68031 to 68036). The other seeds above drew only a few kinds of fault.

As the fixes came in, 73 runs and 15 scenes (seeds 68100 to 68187, 17 million requests) were played on eight successive builds. Thirty runs failed, most for a bug whose fix was not yet in. Faults that aim at such a bug were mostly left out.
No run read a stale or wrong page. Five complained of foreign bytes, because the client had believed a false "there is no VM" (B8, N680), and took the same VM for a new one.
The last build had the first fix of every bug, and none of the changes that followed the attacks on those. It got 13 runs: ten passed, and three showed only N680.
Those left out `split-pool`, `slow-link` and `disk-returns`, which meet open bugs. The scenes ran on earlier builds, and the two scenes of links and `two-pool-disks` on none with fixes. With `SYNCS_LIE` the campaign fails, as it must.

[N680](bugs/681-n680-commands-deny-a-vm-that-etcd-forgot.md) is the one new bug.

## What it does not draw

- A loss of etcd, a dead disk, a replaced pool node and commands that run at once begin in a whole cluster, and no random fault overlaps them. VMs that etcd has forgotten are not combined with the loss of their host's disk.
- A flood of requests, a thief who reserves or fills the pool's room, and the key of an etcd member. The operator's key only forges orders.
- A block that cannot be read, or a write that fails. Whole disks hang or fail every read, and single blocks hold wrong bytes.
- systemd itself, `shield`, limits on threads and files, name servers, direct I/O, and power cuts that undo etcd's writes.
- A guest's kernel, migration, libvirt and devices. A QEMU only opens its swap disk.

The list marks each row that is therefore not checked, or only in part. It also did not find every bug whose kind of fault it draws: W5, W9 to W11, L3 and L14 did not show on b3085a4 in these few runs.

## The second check

Another checker, who wrote none of the product or the campaign, repeated it after the attacks on the fixes: 27 runs (seeds 69001 to 69027) and 22 plays of scenes, with 6.7 million requests and 609 faults of 41 kinds.
Fourteen runs drew the default mix without `stolen-key`, `split-pool` and `slow-link`. Thirteen drew a few kinds each, mostly returning, recent and dead disks, losses of etcd, replaced pool nodes, drains and retirements.
Seeds 69001 to 69019 and 15 scenes ran on the build just before the fix for N691. Seeds 69020 to 69027, and seven of those scenes again, ran with it.

No read was stale or wrong. All scenes and 24 runs passed. N680 did not show again, in eight losses of all of etcd's data and 21 restores.

| Seed | Promise | What happened | Bug |
|---|---|---|---|
| 69007 | P16 | 224 writes and trims were refused while `ragged-cut` parted the two nodes of the pool | B3, which is open |
| 69019, 69027 | P1, P5, P28 | After `disk-returns` on an overbooked host with a full pool, the intact disk's local pages were errors | L4's open part |
| The same two | The same | So were about 1,400 pages that had been in the pool | **[N682](bugs/682-n682-a-stand-in-disk-takes-pages-from-the-pool.md), which is new and open** |

With the pool 70% full, 22 returns of a disk cost no page (69016).

The other rows held as far as the list says that the campaign checks them. Not checked were P64, P65, P67, P74 and P84 to P88, and whatever needs the three faults left out or the two scenes of links. So P15 was not tried on a slow link, nor P68 with a stolen key.
The other open bugs did not show, and the rows that they break still count as broken. After a real loss of a host's disk the campaign allows errors for its pages, except those of idle VMs in the pool, so such runs can hide a needless loss.

## The third check

A third checker, who wrote none of the product, narrowed the allowances, widened the faults and repeated the check: 56 runs (seeds from 70001, and 69027 again) with 13 million requests and 1,417 faults of 51 kinds, and all 19 scenes.
Thirty-five runs and the scenes were on the build that the second check left. The other runs were on three later builds, as fixes came in. Four runs and most scenes came before the narrowing.
The machine was crowded, with a load of 100 to 280 on 32 cores. No complaint was about a late answer.

The list still has the review's 74 rows word for word, and the brief's four promises. P16, P17 and P18 now say what the fixes for W4, W10 and L13 cost, since the documents promise less there than they did.

### The allowances now

- A write that is acknowledged while its host is cut off from etcd and half of the pool is a complaint in any run. In `without-the-pool` it must be refused, and only after the timeout.
- An EIO needs reads that failed for 2 s of that request. Failing reads excuse no refusal.
- A page that has been read since its host lost its disk must not be an error later.
- A guest's wait for a damaged page is excused only for the seconds in which `status` names it. There must be damage, and each named page counts against it. Damage never excuses a stopped guest.
- An exit for damage needs a copy that was taken in the middle of a write, at most 256 commits before. No loss of etcd excuses an exit. A node whose disk was changed while it was starting may stop once.

The new faults are `odd-requests`, `forged-records`, `lying-records`, `slow-replies`, `lossy-link`, `start-on-failing-reads` and `disk-returns-late`, and the new scenes `crawling-link` and `failing-reads-are-tried`.
`stolen-key` now names the thief's incarnation, and so shows S2. Every cluster already came from `tierswap init`, and `split-pool` and `ragged-cut` already cut links within the pool.

### What was broken

No read was stale or wrong.

| Seed or scene | Promise | What happened | Bug |
|---|---|---|---|
| 70016, 70023, 70056 | P68, and so P1, P25, P55 | One pool node's key stopped a host, which gave up its local pages. The verdict knew of no loss, so it also miscounted quotas and bad blocks (P15, P16, P20, P37) | S2 |
| 69027, 70045 | P1, P81, P92 | With the fix for N682, an intact disk came back to a full pool, and at least 119 and 7 pool pages were errors. Each had an unanswered overwrite when the daemon was killed | The case that the second fix of [L4](bugs/524-l4-a-disk-that-comes-back.md) left |
| 70002, both scenes of links | P16 | Refusals while pool nodes could not reach each other | B3 |
| `crawling-link` | P15, P16 | Refusals at 50 kbit/s, before and after the second fix of C7 | [C7](bugs/567-c7-a-slow-link-is-taken-for-dead.md) |
| 70017 | P16 | Refusals while a full host's disk failed its reads | **[N800](bugs/800-n800-a-host-that-cannot-read-refuses-writes.md), which is new** |

Seed 70046 complained of an exit that the runbook describes, after a disk was changed during a start. The verdict lacked that case, and no page was lost.
The review's spot checks held, but for the one of P33 that wants a host with no other node to save an overwrite. That is the cost of the fix for W4.

### The other rows

- **Held in the campaign,** as far as the list says that it checks them: P2 to P14, P17 to P24, P26 to P54, P56 to P60, P62, P63, P66, P69 to P73, P75 to P80, P82, P83, P89 to P91, and P93 to P97. So did P25 and P55 without a stolen key, and P15 on links of 500 kbit/s and more.
- **Held in the project's own tests and the review's scripts,** without load or random faults: P64 (migration, and libvirt's paused domains, post-copy and transient VMs), P65, P85 and P86 (`direct_io_test`, `ram_layout_test`, `launch_test`; W1, C4, C6),
  P74 (B12), P84 (`thin_vm_test`; C11), P87 (`sharing_test`) and P88 (`upgrade_test.UnknownVersions`).
- **Not checked:** P67 on real processes, where only the simulated storm ran, and P98.
- **Broken by open bugs that the campaign does not reach.** The tests of S6 and S8 (P61) failed as expected on the first build. The rows that the README's other bugs break count as broken too, such as P6 by N617, P64 by L11 and P69 by N655.

## The fourth check

A fourth checker, who wrote none of the product, repeated it after the host's signatures, signed orders, carried puts and the attacks on those: 53 runs with 1,112 faults of all 54 kinds, and 41 plays of scenes, with 12.5 million requests in all.
The load was 30 to 170 on 32 cores. No allowance was widened.

| Code | Runs | Scenes |
|---|---|---|
| With the fix for N810 | 70002, 70016, 70017, 71001 to 71007, 71030 to 71032 | All 19 |
| Three later builds, before the fixes for N802, N880 and N890 | 69027, 71008 to 71024, 71033 to 71041 | None |
| With those three fixes | 70002, 71042, 71101 to 71107 | All but `crawling-link` |
| With the fixes for N793 and N895 too | 71108 to 71110, 71113 | `small-rollbacks`, `without-the-pool`, `memory-guest-cut-off`, `keys` |

Of these, 30 runs drew the default mix, or all of it but `split-pool`. The others drew a few kinds of fault each.

A partner now refuses an unsigned put, so `odd-requests` no longer reaches far. Three new faults, which only `--faults` draws, make up for that and try the new promises: `signed-requests`, `forged-signatures` and `forged-orders`. The list has the new rows P99 to P103.

### What was broken

No read was stale or wrong, and no page was lost without a cause that the promises allow.

| Seed or scene | Promise | What happened | Bug |
|---|---|---|---|
| 70002 | P90 | One read was an error after 1.97 s of failing reads | [N802](bugs/802-n802-a-failing-read-is-given-up-early.md), which was new. With its fix, that seed and 71042 pass |
| 71032, 71035 | P24, P44, P68 | After a thief had used a host's key, a drain did not end until that host was retired. The second seed was matched by its symptom | **[N803](bugs/803-n803-a-host-holds-up-a-drain.md), which is new and open** |
| 71023 | P24 | A pool of four, 70% full, was split in halves for 21 s. On a host that reached every node, 71 requests waited for over 20 s | [B3](bugs/583-b3-a-split-pool-refuses-writes.md), which is open in part |
| `crawling-link` | P15, P16 | 1,809 refusals at 50 kbit/s | [C7](bugs/567-c7-a-slow-link-is-taken-for-dead.md), which is open in part |

The waits of 71023 were not the machine's load: that host's reads went on, and its writes resumed a second after the links came back. The writes slowed 4 s after the cut, which is before any third copy was made. That part was not traced.

Seed 71030 failed through a mistake in `signed-requests`, which waited for the thief's host to start. The seeds that had shown S2 (70016), N800 (70017) and N682 (69027) pass, and so do both scenes of links. Seed 70002 no longer shows B3, but a seed does not repeat its timing.

### The other rows

- **Held,** as far as the list says that the campaign checks them: P1 to P14, P17 to P23, P25 to P43, P45 to P63, P66, P69 to P73, P75 to P83, P89, P91 to P97, P99 and P100. So did P15 and P16 on links of 2 Mbit/s and more, P44 and P68 but for N803, and P90 with its fix.
- **Not checked:** P64, P65, P67, P74, P84 to P88, P98, and P101 to P103. Of the hypervisor's fixes, only what `second-hypervisor` does was run.
- **Broken by open bugs that the campaign does not reach:** P6, P26 and P30 (N617, N880, N893), P8 and P11 (N891), P4 (L14), P28 and P73 (N610, N744), P16 (B3, N873), P24 and P44 (N742, N743, N823, N892), P46 (N702), and P68 and P100 (N700, N701, N861).
  It has no pool node that lies in its replies, and no host that goes back together with its rollback marker.

## The fifth check

A fifth checker, who wrote none of the product, repeated it: 84 runs (seeds from 72001) with 2,562 faults and 15 million requests, and all 19 scenes. The load was 80 to 200 on 32 cores.
Eight runs had the fixes for L14, N700, N701 and N861. Everything else ran on debe7466. Eighteen runs drew the default mix, and each of the campaign's faults was drawn at least once.
A second judge, written anew, also checked every history for stale, torn and foreign sectors, errors without a loss, grants and quotas. It caught a stale read that was planted in one.

The other runs drew a few kinds each, and added faults that are not in the repository:

- Blocks that cannot be read, writes and syncs that fail, a sync that drops its data, and reads that now and then fail or return a wrong bit.
- One node on several old and empty disks in quick succession, and a host that runs on copies of its disk before the original returns.
- Reset connections, and a node that is cut off while the pool's members change.
- Direct I/O, pages that pack very small, pool nodes of two sizes, and pool nodes of 300 MiB.

The list still has the brief's four promises. Five sentences of the documents had no row, and are now P104 to P108.

### What was broken

No read returned a page older than its last acknowledged write, or wrong bytes. Each new bug was repeated by a script, which passes without its trigger.

| Promise | What happened | Bug |
|---|---|---|
| P1, P5, P92 | A host ran on a good copy of its disk with no client, and took pages back because a neighbour had reserved the pool. The original then counted as old, and about 900 of 3,400 pages were errors (first in seed 72135) | [N922](bugs/922-n922-a-copy-takes-pages-back.md) |
| P14, P18, P73, P104 | A host that was cut off from etcd and only read did not learn of two new pool nodes. After a drain, reads of their pages waited for etcd. After a restore of etcd they were errors for a while, also with every pool node running | [N970](bugs/970-n970-pages-on-unknown-pool-nodes.md) |
| P11 | A write whose client had hung up appeared after a later read had shown the page without it, in 1% of tries | [N953](bugs/953-n953-a-read-overtakes-an-abandoned-write.md) |
| P90 | While both of a page's pool disks failed their reads, it was an error after 1.82 s | [N971](bugs/971-n971-a-pool-read-is-given-up-early.md); the same cause as N802 |
| P15, P16 | 1,813 refusals in `crawling-link` | C7 |

Seven more runs complained, and none is counted as a bug:

- In seeds 72015 and 72304 (P28), the host was taking pages back after they had been counted in the pool, and then lost its disk. In the first the later count matches the loss exactly. In the second it is within ten pages.
- In seed 72113 one local page was an error while 3% of the host's reads returned a wrong bit. A host gives up after three such reads, so that is the likely cause.
- In seeds 72101 to 72104 (P25), daemons stopped for the writes and syncs that were made to fail. No page was lost.

The second judge also flagged the errors that two scenes cause on purpose.

### The other rows

- **Held,** as far as the list says that the campaign checks them: P2 to P4, P6 to P10, P12, P13, P17, P19 to P63, P66, P68 to P72, P75 to P83, P89, P91, P93 to P97, P99, P100, P105 and P108. So did P15 and P16 outside `crawling-link`.
- **Held in new scripts, under load:** P74 (40 kills, of which none met a bound thread), P98 (but the drain of an unreadable last copy was not tried), and P101 to P103.
- **Held in the project's own tests,** without random faults: P64 (migration, a paused domain and post-copy; not transient VMs), P65 and P84 to P88.
- **Held at a small size:** P67, on real processes. In a storm of 120 guests on four hosts, the slowest swap-out took 0.56 s and none was refused. In `pingpong`, 0.3% of NVM writes were ping-pong.
- **Not checked:** P106 and P107. The rows that the README's open bugs break still count as broken.

## The sixth check

A sixth checker, who wrote none of the product, repeated it with the fixes for N901 and N902: all 20 scenes, and 22 runs (seeds from 73001) with 607 faults and 5.2 million requests. Both judges checked every run.
Nine runs drew the default mix, and all passed. Six aimed at those two fixes: guests followed each other while no third record could be made, or pool nodes rebooted together while another was away.
The other seven drew a few kinds each, some from the fifth check's extra faults. Each of the campaign's faults was drawn at least once. `machines_as_processes.py --seconds 240 --seed 2` passed, with 242 faults.

### What was broken

No read was stale or wrong. Nothing was traced to the fixes for N901 and N902, and the cases that first showed those bugs now pass.

**One bug, [N961](bugs/961-n961-a-lock-file-makes-the-first-change.md), is new and open. It breaks P92, and so P1** (first in seed 73302). A VM gets its first memory guest, and the host's daemon ends before etcd or the pool has heard that the VM is memory.
That takes a fraction of a second, or as long as the host is cut off. The daemon then runs on an empty folder with no client, and its own disk comes back. That disk counts as old, so the local pages of all its VMs are errors.
The run on the empty folder learns from the VM's lock file that it is memory, and its record of that counts as its first change. With the host cut off, a script lost about 1,400 of 3,000 pages in five of five tries, and none in three with an emptied lock file.
A build from before the latest fixes fails too. No fix has been tried.

Three more complaints are not counted as bugs:

- In seed 73203 (P28), 17 pages more were errors than the count of pool pages allowed. The host was taking pages back as it lost its disk, as in seed 72015. The metrics fit that, but the pages were not traced one by one. The count could be too high then: see [N879](bugs/879-n879-a-leaving-page-counts-as-in-the-pool.md).
- In seed 73303 (P25), a host hung up on its clients as it stopped for syncs that were made to fail.
- In a pool of two without etcd, a new memory guest stood still after a pool node had rebooted, until etcd was back. A rebooted node takes no writes without etcd, as the promises say, so the earlier guest's pages could not be freed.

### The other rows

- **Held,** as far as the list says that the campaign checks them: P2 to P63, P66, P68 to P73, P75 to P83, P89 to P91, P93 to P97, P99, P100, P104, P105, P108 and P109. `crawling-link` now passes.
- **Held in the fifth check's scripts:** P74 (no kill met a bound thread), P98 (without a drain), and P101 to P103.
- **Not checked:** P64, P65, P67, P84 to P88, P106 and P107. The rows that the README's open bugs break still count as broken.

## The seventh check

A seventh checker, who wrote none of the product, repeated it on fdeb9452: all 20 scenes, and 36 runs (seeds from 74001) with 1,354 faults and 9.3 million requests. The load was 120 to 180 on 32 cores.
Twelve runs drew the default mix, and all passed. Each of the campaign's faults was drawn at least once. A judge that was written anew also checked every run, and caught stale reads and zeros that were planted in one history.

Seventeen runs added faults that are not in the repository: SIGTERM, a rollback marker that is deleted, an old disk under a living memory guest, a paused guest, other settings at a restart, and a new disk of another size.

### What was broken

No read was stale or wrong. Two bugs came from reading the code. Each was repeated by a script, which passes without its trigger.

| Promise | What happened |
|---|---|
| P92, and so P1 and P5 | A libvirt domain ends while its host's daemon is down, as in every reboot. The daemon is started by mistake on an empty folder, and removes that domain's transient VM by itself. That counts as its first change, so its own disk is old when it comes back. All 2,048 local pages of another VM were errors. It is [N745](bugs/745-n745-a-host-makes-its-first-change-by-itself.md) |
| P4, and so P5 | A damaged segment is not copied to a pool node with another size of extent, so its good records stay single while their host is down. `status` showed that. The loss of that disk then cost 260 pages, against 20 with equal extents. It is [N916](bugs/916-n916-holes-between-sizes-of-extent.md) |

Three runs complained, and none is counted as a bug:

- In seed 74401 (P28), five pages more were errors than the count of pool pages allowed. The host may have just begun to take pages back, as in seed 72015, but its last metrics do not show that. It was [followed up later](bugs/896-a-count-of-pool-pages-goes-out-of-date.md). A script lost no pool page in 103 losses of a host's disk beside busy compactions.
- In seed 74301 (P44), a drain waited for the last copy of a bad block, whose other copy had been lost with a disk. The promises say that it does.
- In seed 74501 (P68), a forgery seemed to be accepted. The campaign takes a node's report of progress for its answer. When that forgery was sent in two pieces, such a report came first, and then the refusal.

### The other rows

- **Held,** as far as the list says that the campaign checks them: P2, P3, P6 to P63, P66, P68 to P73, P75 to P83, P89 to P91, P93 to P97, P99, P100, P104, P105, P108 and P109. The doubt about P28 is above.
- **Held in new scripts, under load:** P106 and P107. In 28 returns of an original disk, 14 waited for an operator, and none showed a write late. In 80 starts on an old disk without the marker, no memory guest read a wrong word.
- **Held in the project's own tests,** without random faults: P64 (`migration_test`, `libvirt_test`), P65 and P85 (`direct_io_test`, `ram_layout_test`), P84 (`thin_vm_test`), P86 (`launch_test`), P87 (`sharing_test`) and P88 (`upgrade_test`).
- **Held at a small size:** P67. In a storm of 120 guests on four hosts, the slowest grant took 42 ms, the slowest swap-out took 1.1 s, and none was refused. In `pingpong`, 0.3% of NVM writes were ping-pong. Its slowest swap-out took 3.2 s, and its slowest grant 55 ms.
- **Not checked:** P74, P98, and P101 to P103. The rows that the README's open bugs break still count as broken.

## The eighth check

An eighth checker, who wrote none of the product, repeated it after the fixes that followed the seventh: 37 runs (seeds from 75001) with 1,033 faults, all 20 scenes, and 18 plays of other scripts, with 9.6 million requests in all. The load was 45 to 270 on 32 cores.
Seven runs and one script ran on 33d50e9f, which has the fixes for N916 and N918. Everything else ran on 9997eace.

Thirteen runs drew the default mix. The others drew chosen kinds, among them some extra faults of the fifth and seventh checks. Each of the campaign's faults was drawn at least once, but four of them only once.
The seventh check's judge also checked every run, and caught a stale read that was planted in one history. No allowance was widened.

### What was broken

No read was stale or wrong, and no new bug was found. All runs and all 20 scenes passed.

On 9997eace, P4 and P5 were still broken by [N916](bugs/916-n916-holes-between-sizes-of-extent.md): 20 bad records cost 260 pages, against 20 with equal extents. On 33d50e9f the same script lost only those 20.

### The other rows

- **Held,** as far as the list says that the campaign checks them: P1 to P3, P6 to P63, P66, P68 to P73, P75 to P83, P89 to P97, P99, P100, P104, P105, P108 and P109. So did P4 and P5, but for N916.
- **Held in earlier checks' scripts, under load:** P74 (40 kills, of which none met a bound thread), P98 (without a drain), P101 to P103, P106 (28 returns of an original disk) and P107 (27 old disks without the marker).
- **Held in the scripts of single bugs:** no page flipped after 440 hang-ups (N953), a daemon that was put back served no stale page once it had reached etcd or the pool (N880), and the three cases that had undone the fix for N915 lost no page.
- **Not checked:** P64, P65, P67 and P84 to P88. So the fixes to migration, to transient VMs and to the way that `run` starts QEMU were not checked here. Nothing was aimed at the sweep of tombstones (N918, N981).
  The rows that the README's open bugs break still count as broken.

## The last two checks

Two more checkers, who wrote none of the product, repeated it before and after the last fixes.

**The first ran on 016bcb92:** all 20 scenes, 23 runs that drew every kind of fault, and seven soaks with a judge of its own, two of them with real power cuts of ext4. Its report gives no number of requests.
No run broke a row. Its one lead, that writes through etcd can fill it, became [N947](bugs/947-n947-a-full-etcd-is-called-healthy.md).
Besides the rows of bugs that are still open, it counted these as broken, by known bugs and by other testers' finds: P15 (C7), P18 and P59 (N825), P32 (N943, N944), P63 (N818), P72 (N948), P78 (N878), P88 (N945), P93 (N879) and P100 (N701). Those bugs have since been fixed.

**The second ran on 3185f596:** all 20 scenes, and 40 runs (seeds 79001 to 79040) with 951 faults, with 9.2 million requests in all. CI ran beside it.
Of those runs, 12 drew the default mix, 12 drew from all faults, and the others from a few kinds each. Each of the campaign's faults was applied at least twice. Only the campaign's own judge checked them, and no allowance was widened.
`machines_as_processes.py --seconds 240 --seed 79` passed, with 274 faults, 175,000 requests, and 2.0 million pages that guests touched.
The fix for N996 came later, and only `retired-host` and `host-rm-beside-vm-add` were played again with it. Both passed.

### What was broken

No read was stale or wrong, no page was lost without a cause that the promises allow, and no new bug was found. All runs and all 20 scenes passed.

The only complaints came from a mistake of the second checker, whose `TMPDIR` did not exist inside the runs, so that the tests' own helpers could not be compiled. The scenes then ended before they had started a node.
In a first play of `machines_as_processes.py`, 1,841 guests died of it before they had touched a page. That play had no complaint about its 250,000 requests to swap disks. All were played again with the setting mended, and only those plays are counted above.

No run showed an open bug. These 25 rows count as **broken** all the same, by the bugs that [the README](../docs/known-issues.md) lists. They were matched by reading.

| Rows | Open bugs |
|---|---|
| P4, P5 | L14. Also N873 for P4, and N610 for P5 |
| P6, P8 | N617, N910, N880, N920, N724 |
| P9, P30 | N617, N910 |
| P16 | N915, B3, N942, N873, N812 |
| P24 | B3, N743, N877, N925, N946, N947 |
| P25 | N858 |
| P26, P27 | N880 |
| P28, P73 | N610. Also N617, N910 and N920 for P73 |
| P34 | N724 |
| P44, P46, P68 | N803 for P44, and N702 for P46. Both, and N858, for P68 |
| P49, P95 | N981. Also N994 for P49 |
| P51, P55 | N826. Also N900 for P51 |
| P62 | N917 |
| P64 | N719 |
| P70, P71 | N856. Also N995 for P71 |

### The other rows

- **Held in the second check,** as far as the list says that the campaign checks them: P1 to P3, P7, P10 to P15, P17 to P23, P29, P31 to P33, P35 to P43, P45, P47, P48, P50, P52 to P54, P56 to P61, P63, P66, P69, P72, P75 to P83, P89 to P94, P96, P97, P99, P100, P104, P105, P108 and P109.
  The first check's runs had not shown the bugs that were fixed between the two, so those fixes rest on their own tests.
- **Held in the first check only,** and so before the last fixes:
  - P67, at a small size. In a storm of 120 guests the slowest grant took 105 ms, and the slowest swap-out 0.71 s. Ping-pong was 0.2% of writes.
  - P74 (40 kills, of which none met a bound thread), P101 to P103, P106 (14 returns of an original disk) and P107 (18 old disks without the marker), in earlier checks' scripts.
- **Held in the first check's own scripts,** and on 3185f596 only in the project's tests: P65 and P85 (`direct_io_test`), P84 (`thin_vm_test`), P86 (`launch_test`, `ram_layout_test`) and P87 (`sharing_test`).
- **Held in the project's tests only,** since the fix for N945: P88 (`upgrade_test`, `etcd_member_test`).
- **Not checked:** P98, which needs a device with blocks that cannot be read.
