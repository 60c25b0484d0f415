# An outside check of the promises, after the fixes for 0.2.0

A review that wrote none of the code recorded what clients got while real nodes failed, and attacked each new fix once. The promises are the 109 rows of [the list](../tests/campaign/promises.md).
Everything ran as processes on one machine of 32 cores, whose load was 100 to 300. The tree moved meanwhile, so the runs are of four commits, from 6811bd37 to 9eae08ff.

## The one loss: a cache answered the read-back

[An eviction reads an unchanged page's copy first](412-reading-a-copy-back-before-an-eviction.md). With the default `nvm_direct = false` the kernel's cache answered that read, on the host and on pool nodes, and the swap-in had just filled that cache.
A block that went bad on the device therefore passed. The page left its guest, and was lost when the cache let go. No test could see this: the simulator's disk has no cache, and the scripts damaged the file through it.

`tests/memory/cached_copy_test.py` puts the disks on loop devices, and damages the images beneath them. Both tiers lost a page.

| Option | Verdict |
|---|---|
| Turn `nvm_direct` on | Every fault would then read the device (on paper) |
| Drop the block from the cache before reading it | The kernel may keep it, without saying so (on paper) |
| **Direct I/O for this read only** | Chosen. The host reads a batch through one descriptor, and a pool read has a flag, which 0.1.0 ignores |

Each unchanged eviction now reads the device once, away from the fault path. `tiers/local` only reads, so it is the worst case. In three alternating runs its stall was 23.2, 23.8 and 22.0% before, and 23.8, 22.9 and 20.2% after.
The load hides small differences, and the guest made only 1,450 faults a second. The cost in the pool was not measured.

## The record

| Runs | Passed | Swap-disk requests | Pages that memory guests checked or touched |
|---|---|---|---|
| The campaign's 20 scenes, two of them twice | 22 of 22 | 0.2 million | 0.04 million |
| Fresh seeds, with 19 restores and 13 emptyings of etcd, and 5 moves of a host | 20 of 20 | 4.6 million | 6.3 million |
| Seeds in which nodes and guests start as 0.1.0, and each restart upgrades its node | 6 of 6 | 1.2 million | 1.2 million |
| The audit | 96 of its 114 scenarios. One timed out, and 17 were not finished for lack of time | 10 million | 27 million |

No run had a wrong page, or an error that its faults did not explain. Only the last two seeds, and one scenario, ran with the fix above.

Two kinds of time-out were met:

- Three scenarios failed in a first attempt, and stood still in the same 25 s. The whole audit was in one session, which the kernel schedules as one group: it got 3 cores while 91 threads waited. With a session for each scenario they passed.
- In `lost_memory`, nine pages of an idle guest stayed local for the 120 s in which the scenario wants them in the pool. Its writer managed five passes in that time. Beside each other under the same load, 0.1.0 then failed likewise and this tree passed. Why those pages stayed was not found.

The 15 rows that the list marks as not checked still are. These faults were never drawn: `two-pool-disks`, `failing-reads`, `replaced-pool-node`, `split-pool`, `slow-link`, `drains-at-once`, `one-name-twice`, and four kinds of forgery.

## The attacks

| Fix | Attack | Outcome |
|---|---|---|
| Page versions | A guest of 0.1.0 first meets an empty or an old disk, and then its own | Every page is right. On the old disk alone the guest is stopped |
| | `SOCKET.versions` goes back with the disk | The guest is stopped. Its claim does that, as in 0.1.0 |
| | That file is deleted under a running daemon, which then restarts | The guest is stopped, although its pages are stored. Only guests without a memfd for versions have the file |
| The read-back | 300 ms more on each message to the pool, simulated | Two passes of reads take 137 s instead of 66, and shrinking takes 39 s instead of none. With 100 ms, 24 s instead of 21 |
| | A dead node of two, or no pool, simulated | The guest gets as far as without the read-back |
| `pool rm` | A running node is forced out beside writes and unnoticed damage, also among unlike extents: 39 simulated runs | None was refused, and no page was lost |
| | A dead node's partner returns on an old disk, simulated | The command names the loss, and the partner |
| Listening during a replay | One, two or all nodes replay for minutes, simulated | Guests fare no worse than beside dead nodes |
| Unverifiable evidence | Three pool nodes lose their disks in turn beside a spoilt host record, simulated | Each catches up, and every page reads |
| Format 6 | The upgrading seeds above, in which the faults choose the order | No complaint |

The retries of reads, hardware memory errors, a pool node's number, the etcd marker, the guards around QEMU and a guest's size under a lower quota were only read. Nothing was found.

## A second run, at 7fb9b80e

These ran side by side, at a load of 100 to 160 on 32 cores.

| Check | Result |
|---|---|
| Seeds 70000001 to 70010000 | Two failed |
| The planted bugs | All but one were caught |
| The audit | No wrong answer and no loss. Its failures are below |

- **Seed 70008208** reported a lost page beside a surviving copy. Both copies were on a replaced daemon and on a node that was being retired by force, as in [N982](bugs/982-n982-two-replaced-daemons-take-both-copies.md). The check had stopped looking at the retired node once it halted, and was mended.
- **Seed 70004495** never ended a drain: three pool nodes of 1.5 MiB were full, with hosts that overbook threefold. No page was at risk. It was not compared with 0.1.0, and is among the known bugs.
- **`bad-block-is-copied-as-zeros`** was caught by no seed. Ten scripted tests of `GoodRecords` fail with it. Why the seeds miss it now was not found out.
- **`borrower_attaches_last`** blamed the daemon for a guest that the scenario itself had stopped four times in a row. The scenario was mended, and passes.
- **`full_hosts_lose_disks`** ran out of time while it wrote every page, with `status` saying that the host was short of cores or disk.
- **`changed_limit`** ran twice, since two shares overlapped. One run passed, and the other ran out of time with the same complaint in `status`.
- **`uneven_hosts`** showed N942, as expected. `full_and_undisturbed` was stopped before its end. The other 109 passed.
