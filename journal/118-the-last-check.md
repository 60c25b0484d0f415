# The last check

The whole check was repeated, before and after the last fixes, by someone who had written none of the system and had not read its source.
The list of promises is that of entries [090](090-final-check.md) and [109](109-checking-the-new-promises.md), with the additions below. The logic was frozen at 19a71d7.
Four bugs were mended after that. This check found only the last, and was repeated whole on 148f61f, which mends it.

| Commit | Bug | Found by |
|---|---|---|
| b7d1926 | Two jumps of the clock used up a swap-in's [retries of a failed read](120-a-read-that-fails.md#a-wrong-guess) | The simulator |
| d397bb3 | Compaction took a removed VM's record for a damaged one, and reported corruption | A storm on separate machines |
| e46495f | A pool node whose [reads failed for a moment](120-a-read-that-fails.md) gave up the last copy | The simulator |
| 148f61f | [Frees that overlap](#the-finding-frees-that-overlap) could stop a memory guest | This check |

## Results

No run read a wrong or stale page, got an error for a page of which a copy survived, or showed a VM beyond its quota or a grant beyond capacity.
Every cluster healed. **On d397bb3, one memory guest passed its resident limit, and was then stopped without cause.** These are all the whole runs that had ended: none was repeated on its commit, and no existing check was changed.

On one machine: all 53 scenarios that `tests/audit/run.py` then had, shared among three eight-core machines (ten for 148f61f), four at a time on each, in about eight minutes. None was skipped.

| Commit | Requests to disks | Pages touched by guests | Faults, one for each node hit | Verdict |
|---|---|---|---|---|
| cd5451a | 6,092,771 | 13,585,905 | 1,462 | All passed |
| 19a71d7 | 5,859,290 | 12,552,579 | 1,483 | All passed |
| acc07bc | 5,975,133 | 13,538,781 | 1,491 | All passed |
| d397bb3 | 5,720,325 | 11,753,326 | 1,503 | **`corrupt_pool` failed;** 52 passed |
| e46495f | 5,593,209 | 11,913,299 | 1,472 | All passed, though it has the same bug |
| 148f61f | 6,773,663 | 15,204,843 | 1,469 | All passed |

On nine separate machines, with real power loss:

| Commit | Faults | Requests to disks | Pages touched by guests | Power losses of a machine | Verdict |
|---|---|---|---|---|---|
| f13b273 | Listed | 929,400 | 6,060,331 | 54 | Passed |
| 07bfbdf | Drawn | 958,794 | 6,681,256 | 101 | Passed |
| 19a71d7 | Listed | 859,482 | 5,307,542 | 54 | Passed |
| 19a71d7 | Drawn | 830,445 | 5,262,507 | 112 | Passed |
| acc07bc | Listed | 1,147,506 | 8,808,415 | 54 | Passed |
| d397bb3 | Listed | 983,810 | 7,038,047 | 54 | Passed |
| 148f61f | Listed | 910,342 | 6,159,389 | 54 | Passed |

## The finding: frees that overlap

No fault had touched the guest's host. One of its threads freed ten pages with `MADV_REMOVE` while another freed one of those, and the first used that page as soon as its call returned.
From then on the memory held a page more than the limit. The page kept every store, but 5.7 s later the daemon said that it had been "filled behind the pager's back", and stopped the guest.

The cause, as the pager's author traced it: a batch of frees was punched first, and then reported one by one. A page that was installed on hearing of one free was
taken for a hole on hearing of the next. Since 148f61f, nothing is installed between the frees of one batch.

The other runs passed by luck: their guests' frees seldom meet. With threads that mostly free the same pages, `hammered` failed on e46495f in both of two runs.
That is now a 54th scenario, `overlapping_frees`, which `tests/audit_test.py` plays too.

| Build | Runs | Runs with a guest over its limit | Guests stopped |
|---|---|---|---|
| Before the fix | 11 | 11 | 16 |
| 148f61f | 13 | 0 | 0 |

Nine runs of each were on idle machines, and took 32 to 38 s. Five on a machine with a load average in the hundreds took 57 to 75 s; in the one that we read, the guests were slow to end.

## The runs on separate machines

The machines and their two clusters, one backed and one overbooked until it was full, were those of [entry 090](090-final-check.md#the-run-on-separate-machines).
**Memory guests took part for the first time,** three on each host. A guest dies with its host's power, and lives through everything else. Guests were stopped
only after their host's disk was harmed, each with a message about a lost page.

- **Listed** is that entry's sequence: power losses, four partitions, and ten empty or old disks. The hosts' daemons were also killed under their guests.
- **Drawn** is a fault about every four seconds for 190 s: a power loss of one machine, all members, all pool nodes or all nine, or a killed host daemon.
  That is often sooner than [etcd's roll call](091-a-roll-call.md) and a rejoining take. Afterwards both hosts lost their disks in the backed cluster. No member needed an operator.

As a control, each machine kept an unsynced overwrite pending. It was gone after every power loss but one in each listed run: the one that follows
our own sync of host/0's file system, as we empty its disk. The lines that start the nodes and order the faults depend on the machines' provider, and are not kept.

## Promises that had no check

| Promise | Scenario |
|---|---|
| A rebooted host serves only with etcd and all pool nodes but one, and needs no more | `rebooted_host` |
| A pool node with an old disk catches up until it has heard every other; deleted segments do not come back | `old_pool_disk` |
| A journal survives one bad sector in each frame | `bad_sectors`, which damages every frame of every node |
| A daemon whose NVM file is deleted acknowledges nothing more, and stops | `deleted_file` |
| A lost page is not charged to the quota, and a write to it is a new page | `lost_pages_are_free` |
| A new host needs no change to another node | `added_host` |
| Metrics name no VM | `discreet_metrics` |

All passed at their first run. Only `bad_sectors` was shown to be able to fail: with two sectors a frame, it finds 44,469 lost reads and writes.

## Not checked

- **Reads of a disk that fail.** We tried `strace`'s injected errors. The daemon made each such read again through io_uring, which `strace` cannot fail, and
  so started where our draft expected it to refuse. The draft injected no real fault, and was dropped. Only [the simulator](120-a-read-that-fails.md) has these.
- `tierswap run` and QEMU; upgrades and the packaged units; a `hold_s` other than 10; a memory guest whose daemon is fenced by a copy of its disk; a host reaching only its own segments.
- Slow disks, lossy networks, and a power loss that tears a 4 KiB block. On separate machines, also pauses, corruption and drains.
- Every figure for time, stall, wear and memory. Hosts had at most 8 MiB of NVM and pool nodes 96 MiB, so nothing here says anything of large disks.

The error for a pool page whose copies are both gone is probably still slow: `many_disks`, which is mostly such reads, took 286 to 479 s.
