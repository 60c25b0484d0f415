# Checking the stronger promises

## The problem

The promises about old disks, damage, neighbours and retired machines became stronger, and each had been tested only by its author.
Someone who had written none of the system, and did not read its source, listed them from the requirements and the documents, and checked them with `tests/audit`:
real clients under load, a record of every request and answer, and a checker. The earlier promises and their scenarios are in entries [090](090-final-check.md) and [118](118-the-last-check.md).

## The new promises and their scenarios

| Promise | Scenarios |
|---|---|
| A host's old disk never answers, with its runtime folder restored or after a reboot, whoever is away | `restored_runtime`, `old_disk_after_reboot` |
| The pool's knowledge of that outlives lost disks, drains, retirements and growth | `witnesses_lose_their_disks`, `witnesses_are_replaced`, `witnesses_are_retired`, `witnesses_are_outnumbered` |
| A pool node's old disk misleads neither a recovery nor a rebooted host | `old_pool_disk_after_reboot`, `newest_catalog_is_away`, `witness_goes_back`, `witness_of_five_goes_back` |
| A rebooted host serves with a minority of the pool down. Otherwise it waits, and names an override that holds for one start | `reboot_with_minority_away`, `trusted_disk` |
| One bad block costs nothing in a journal or a superblock, and only its own records in data | `bad_journal_blocks`, `bad_data_blocks` |
| Worse damage stops the node and changes nothing. Every page returns when the damage is undone | `journal_beyond_repair`, `newest_frames_beyond_repair`, `damage_that_passes`, `recovery_through_damage` |
| A wrong secret harms nothing | `wrong_secret` |
| After disk losses that are spaced apart, in any order, every pool page returns | `spaced_losses`, `spaced_losses_without_owner`, `losses_while_a_node_is_away`, `long_storm` |
| A refused change leaves its page readable, even if the host's disk is lost next | `refused_without_the_pool`, `refused_across_a_cut`, `refused_amid_other_faults` |
| A thin, sparse or flooding VM does not harm its neighbours | `thin_neighbour`, `flooding_neighbour` |
| A removed VM's client reaches no later VM, and a VM in use is removed only by force | `names_change_hands`, `name_reused_without_the_pool` |
| A retired node stays out on any disk, its names and space return, and the cluster becomes healthy | `retired_host`, `retired_while_cut_off`, `retired_pool_nodes` |

The checker excuses less than it did. A refusal needs fewer than two pool nodes in reach, or too little room on those that are; any cut used to do. A long wait needs a fault
of the VM's own host, or two pool nodes out of reach; a fault of any host or pool node used to do. And pages that lay untouched in the pool must outlive the host's disk in busy VMs too.

## What was found

| | Finding | State on 4994894 |
|---|---|---|
| 1 | **Stale pages.** A pool of three grew to five while the two nodes that knew a host's progress were down. The other three confirmed its old disk | `witnesses_are_outnumbered` failed. Fixed later, in fc65475 |
| 2 | **Stale pages.** A pool node that rebooted on a disk from within an outage of etcd did not notice. It gave a recovery an old catalog, and confirmed a host's old disk | Fixed in 1998c1a ([133](133-a-pool-node-that-reboots.md)) |
| 3 | With both copies of its newest frames damaged, a restarted host took its disk for an old one, and gave up every local page | Fixed in 9b048da |
| 4 | Beside two flooding VMs, a neighbour's median write went from 4 ms to 0.5 s, and a memory guest stalled all the time. Nothing was refused | `flooding_neighbour` failed in one run of three. Mended in [158](158-a-share-of-each-turn.md) |
| 5 | The error for a pool page whose copies are both gone takes 0.3 to 1 s, and up to 5 s on a busy machine | Open: `many_disks` once exceeded its time limit |
| 6 | The status counts a page as in the pool before a catalog lists it. During a cut it showed 900 such pages, of which 889 outlived the host's disk | The promises now say so |

## What was run

| Commit | Where | Requests to disks | Pages touched by guests | Verdict |
|---|---|---|---|---|
| 6f18a86 | All scenarios, each on one machine | 12,328,643 | 26,656,010 | 80 of 88 passed. Four failed for findings 1 to 3, and four for mistakes in the new tests |
| 4994894 | All scenarios, each on one machine | 10,696,241 | 21,560,785 | 84 of 87 passed. Two failed for findings 1 and 4, and one for a promise that had changed |
| 6f18a86 | Ten separate machines | 1,598,602 | 2,885,256 | Passed |
| 4994894 | Ten separate machines | 1,058,429 | 1,893,032 | Passed |

The separate machines were two hosts, five pool nodes and three etcd members. Each run had 49 real power losses of a machine, and an unsynced control write was gone after every one.
Eleven were followed by a bad block in the newest frames, six by an empty disk and three by an old one. There were four partitions, one of them one-way, and a host lost power in or just after each.
All 1,024 pool pages of an idle VM came back after each of the five losses of a host's disk. A third run, with faults drawn at random, ended healthy, but its record was lost before it could be checked.

## Tests that changed

| Test | Change | Why |
|---|---|---|
| `many_disks`, `everything_goes_back` | If a host asks for an operator, it must keep waiting without `--force`, and is then told to discard | It used to discard by itself |
| `corrupt_host` | If the host refuses to start, it must say why and leave its disk unchanged, and the disk is then emptied | It used to take such a disk for an old one |
| `reboot_with_minority_away` (new) | With two nodes of five down and the other three rebooted, the host must wait and name its override. With one down it must serve | The fix for finding 2 changed this promise. Both cases look the same to the nodes that are up |

The four mistakes in the new tests: a shared function was taken for a scenario; a VM was judged by the quota of a later one of its name; a VM was removed without
reconnecting after a restart, which the documents say keeps it in use; and the count of pool pages trusted a status from within an outage (finding 6).

## The check repeated after the fixes

Another person who had written none of the system ran everything once on 941c23e, and once more on fb879df, because recovery had changed in between.

| Commit | Where | Requests to disks | Pages touched by guests | Verdict |
|---|---|---|---|---|
| 941c23e | All scenarios, each on one machine | 12,262,923 | 26,806,208 | All 88 passed |
| fb879df | All scenarios, each on one machine | 12,090,822 | 26,129,049 | 87 of 88 passed, and `twins` failed |
| 941c23e | Ten separate machines: 49 power losses, 4 partitions | 2,487,885 | 4,660,997 | Passed |
| fb879df | Ten separate machines: 25 power losses, 2 partitions | 1,753,694 | 3,165,345 | Passed |

Nothing was skipped, and no page was stale, wrong or lost without cause. Of the 74 power losses, 16 were followed by a bad block, 8 by an empty disk and 6 by an old one.
Finding 1 is fixed: `witnesses_are_outnumbered` passed on both commits. So did `flooding_neighbour`, but on a real disk its fix showed no clear gain ([158](158-a-share-of-each-turn.md)). Findings 5 and 6 were not measured again.

`twins` complained of a healthy status while a host was paused. The scenario deletes the host's disk without waiting for the pause to take effect. The log shows that the daemon noticed within a millisecond and exited,
and that its twin then recovered and served, so the status was true. The mistake is the scenario's, and it was not run again.

These changes to fault tests were reviewed as well. The simulator caught all 39 planted bugs on both commits.

| Change | Verdict |
|---|---|
| A VM on a new host gets its latest quota (0badf48) | The old test was wrong: it ran a guest that a real daemon refuses. Seed 5482 fails on 9d5a900, and passes with only this change. No check was loosened |
| `ACatalogNeverGrowsIntoAnothersReservation` | Stricter: it wants the whole reservation, where it had been lowered from 98% to 96%. It fails if the room for the index is taken out of the code |
| `AReservationThatTheJournalHasGrownIntoIsNotReportedAsRoomToCompact` | As strict: it still fails without the fix that it guards. Its old way of filling the node stopped working in b7ad2f3, which charges an owner for the index of tiny segments. An owner of nothing but 4 KiB segments is now refused at 91% of its reservation |
| A planted bug's test goes on past other complaints | The old test could fail although the bug was caught. The new one wants the same complaint within the same seeds, and two bugs now accept fewer complaints |
| `lose_disk` | Stricter: it adds rollbacks by a few commits, and keeps the older kinds |
| `duplicate_host` | Stricter, but at first it displaced two other faults in pools of five. d33dbbe restored them |

A last run, on 8dce75d, passed 87 of the 88 scenarios with 12.5 million requests. `twins` failed in the same way, because the first remedy watched the process id from before a restart.
With the right id, none of 300 pauses returned before every thread had stopped, against 139 before. `twins` has passed in each of 20 runs since, but it failed too seldom for that to prove much.

## Not checked

- Reads that fail, as opposed to wrong bytes; bad blocks on an etcd member's disk; slow disks and lossy networks.
- Direct I/O, migration and anything else that needs QEMU; refusal of other versions of the formats; an external etcd; the packaged units.
- Every figure for time, stall, wear and scale. Hosts had at most 16 MiB of NVM, and pool nodes 96 MiB.
