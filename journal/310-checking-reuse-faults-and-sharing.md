# Checking reuse in place, the new fault path and shared memory

## The problem

Three changes altered what the promises rest on. Space is reused in place, so a record's former place may now hold another page. A guest's faults are served by a thread of their own, and its
victims leave in batches. And a host lends memory from one guest to another. The audit's scenarios seldom filled a tier for long, touched a few pages at a time, and ran with sharing off.

Someone who had written none of the system listed the promises from the requirements and the documents, without reading its logic, and extended `tests/audit` to check them.
The older promises and their scenarios are in [189](189-checking-the-stronger-promises.md).

## The promises and their scenarios

Every scenario is also judged by the four promises: no page is stale, wrong or lost while a copy survives, and no quota or capacity is exceeded.

| Promise | Scenarios |
|---|---|
| Nothing is refused while the data would fit with every file 85% full, with either policy, through kills and pauses | `full_and_undisturbed`, `full_through_crashes`, `full_of_all_sizes` |
| That holds when hosts need very unequal amounts, and when the free room is in gaps that are too small for a record | `uneven_hosts`, `small_gaps` |
| Copies of resident pages never cause a refusal, on their own host or on another | `copies_make_way`, `copies_make_way_for_another_host` |
| Reuse is never mistaken for damage | `full_and_undisturbed` |
| A pool node with an empty or an old disk, or one that has missed refills, costs no page and brings back no old one | `full_pool_loses_disks`, `full_pool_of_three`, `full_with_one_away_and_one_lost`, `full_after_losing_a_node` |
| A host that loses its disk gets its pool pages back, and never a former version | `full_hosts_lose_disks`, `uneven_host_loses_its_disk` |
| A partition, in one direction too, costs only time | `full_and_cut_off` |
| Beyond 85% nothing is wrong or lost, and service returns within 5 s of the pressure ending | `overfull` |
| Threads that fault, store and free at once lose no store, while their faults go to the pool and daemons die | `thrashing_through_crashes`, and the guests in the other scenarios |
| Guests and the DRAM tier never grow beyond the host's budget: through restarts, while a borrower has not attached again, while guests start and end, and without the pool | `loans_through_crashes`, `borrower_attaches_last`, `guests_come_and_go`, `loans_without_the_pool` |
| Lending pushes no guest beyond its quota | The guest `tight` in those four, which has the least quota that it can run on |
| A host's cap and a guest's maximum outlive the daemon, and the cap can be set without etcd and the pool | `changed_caps` |

Three things were added to the rig.

- **Pages that do not compress at all.** The former stamps repeat a marker in every sector, so the fullness of a tier could not be calculated. Each scenario now sizes its VMs by the formula in [the promises](../docs/promises.md), for files of 32 MiB.
- **A stricter rule for refusals.** The checker excuses a refusal if two pool nodes were away at any time during the wait, which frequent crashes would always satisfy. These scenarios accept none unless an outage was longer than the write timeout.
- **A meter for the budget.** It asks the kernel for the size of each guest's memfd about forty times a second. The DRAM tier's size comes from the daemon's metrics, so that part is not measured from outside.
  After the budget falls, the host has 5 s to come within the new one, and may never exceed the old one.

## What was found

| | Finding | State |
|---|---|---|
| 1 | **Refusals below the line.** One host's pages lay in the pool while its own disk was nearly empty, and another host was refused 131 times | `uneven_hosts` failed on b801854 and c53305b. The author had found this too, and 64327ac mends it |
| 2 | An idle guest lent only a tenth of its memory in two minutes, beside neighbours that stalled 40% of the time. Three scenarios therefore never reached their faults | Seen on 7e2caa5. They have passed, unchanged, since 2c119e2 |
| 3 | When a lender ends, the host is over its new budget until the borrowers have shrunk, which took at most 0.2 s. No document said so | The promises now say so |
| 4 | **A guest crawls on a slow disk.** While the machine's disk took 100 ms for each durable write, each thread of a guest with 96 frames got one page in about 60 ms. An act that stores to about 340 pages then took 21 to 22 s, and the checker allows 20 s | Open. `full_and_undisturbed` and `full_after_losing_a_node` failed on 4a1ddfa, in the same 22 s. They were neither changed nor run again |

In finding 4 the guest never stood still, and nothing was wrong or refused. The checker's limit was made for acts of up to 32 pages, so it is far stricter for these. But the rate suggests that only about six of the guest's pages
went into each commit, and that was not looked into. Both scenarios had passed on earlier commits, while the disk was faster.

With the files 90% full and nothing set aside, which is beyond the promise, the one run of `overfull` that was examined refused no write before its extra VM was added.

Two set-ups of new scenarios were wrong at first. `overfull` did not fill the tiers far enough for any refusal, so it now adds a VM until there is one. `uneven_host_loses_its_disk` reused one VM in each round,
whose pages then stayed local, and failed its own check that most were in the pool. It now adds a new VM for each round. An independent review accepted that change, which loosens no check.

A separate measurement on b801854 used one guest of four threads, and is not part of the audit. With one pool node paused, killed or cut off, no fault took over 0.13 s.
With the whole pool away and forty threads waiting for it, no fault on a local page took over 6 ms.

## What was run

| Commit | Where | Faults | Requests to disks | Pages touched by guests | Verdict |
|---|---|---|---|---|---|
| ee4fcea | Five separate machines | 86 power losses, 9 empty or old disks, 4 partitions | 2,131,230 | 11,822,297 | Passed |
| d03d44d | Five separate machines, with direct I/O, slow disks and 0.5% of packets lost | 69 power losses | 772,948 | 3,228,177 | Passed |
| 4a1ddfa | Five separate machines | 47 power losses, 9 empty or old disks, 4 partitions | 834,861 | 4,497,514 | Passed |
| 4a1ddfa | All 21 scenarios, each on one machine | | 3,538,930 | 17,819,299 | 19 passed, and two failed for finding 4 |
| 915cfbd | Five separate machines, with direct I/O | 26 power losses, 4 empty or old disks, 4 partitions | 474,376 | 2,078,102 | Passed |
| 915cfbd | `full_and_cut_off`, `uneven_hosts` and `loans_through_crashes`, each on one machine | | 547,241 | 4,439,711 | Passed |

The five machines ran two hosts, four pool nodes and three etcd members. Their data was sized to fill 85% of every file with nothing set aside, which is more than is promised, and `status` showed 82% of the pool and 86% of local NVM in use.
Each host had three swap disks, and two memory guests that borrowed from each other. Many of the power losses hit all five machines at once. From each machine's second power loss on, a control write that was not synced was checked, and was gone every time.
No write was refused, the budget was never exceeded, and all 512 pool pages of an idle VM came back after each loss of its host's disk.

## Not checked

- A write that is torn within a 4 KiB block. The power losses drop whole blocks, so only the simulator tears a sector that a new record shares with a live one.
- Bad blocks while the tiers are nearly full, and files larger than 32 MiB at that fullness.
- That no guest waits a second for room on a quiet machine. The guests' acts touch hundreds of pages and the machines were busy, so single waits for room were not timed.
- The rate under overload, whether a lender's claim is met in time, and every figure for stall and wear. Guests had at most 72 MiB, and none ran under QEMU or KVM.
