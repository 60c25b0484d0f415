# Checking the new promises

Several weaknesses became promises after [the last check](090-final-check.md), so its list was made again from the documents, by someone who had read
no source but the attach handshake. That entry's list still holds. These are the additions, as scenarios of `tests/audit/run.py`.

## Memory guests

[Entry 108](108-auditing-memory-guests.md) says how they are judged. Two of them run in most scenarios, so they meet every kind of fault that disks do.

| Promise | Checked by |
|---|---|
| A load gives the last store, also while its page is evicted, fetched ahead or moved. A freed page, and a new guest's, is zeros | Every life; `hammered`, `hammered_through_crashes` |
| A guest waits while its daemon is dead or paused, or the pool is away, and then carries on. A second daemon harms nothing | `dead_daemon`, `crashes`, `partitions`, `twins` |
| A guest that needs a lost page is stopped with a message, and no other is. Its pool pages outlive the host's disk | `lost_memory`; every scenario that harms a disk |
| It never passes its resident limit. A new limit is reached, and outlasts a restart | Every life; `changed_limit` |
| It is refused a quota that it cannot work in, and stays within the least that it can. A second guest is kept out | `least_quota` |
| With every tier full it keeps its pages and waits | `nowhere_to_go` |
| Its pages are freed when it ends | Every scenario with a guest |

## Newly promised

Each of these scenarios fails on a build from before the remedies (5668b33, with a planted bug that bears on none of them), except as noted.

| Promise | Checked by |
|---|---|
| After a reboot, no etcd quorum forms without the newest log | `newest_log_away` |
| Both of the runbook's ways out work when a member is gone for good | `member_gone_for_good`; not run on the old build |
| A node changes only its own records in etcd, and no member | `stolen_keys`; an earlier form of it was run on the old build |
| Second copies go before unused reservations | `copies_before_reservations` |
| An absent host's reservations outlast every pool disk | `absent_owner` |
| Slowness and pauses cause no refusal | `slow_machine` |
| A VM is a disk or memory, never both, also after a lost disk | `one_kind` |
| A node without its mount refuses to start, and changes nothing | `missing_mount` |

**Not checked:** reads of a disk that fail, as opposed to giving wrong bytes; `tierswap run` and QEMU; a memory guest whose daemon is fenced by a copy of its disk;
and the rest of entry 090's list of what was not.

## Results

On processes, on an eight-core machine, four scenarios at a time, in 14 minutes.

| Commit | Scenarios | Requests to disks | Pages touched by guests | Guests' lives, and stopped | Verdict |
|---|---|---|---|---|---|
| 68adc08 | 46 | 6,716,154 | 16,798,376 | 156, 52 | All passed |
| 1535053 | 46 | 6,091,791 | 14,484,662 | 153, 50 | All passed |
| 0e19e35, on a busy larger machine | `short`, and the eight about memory | | | | All passed |

No promise was broken. One thing is slow: the error for a pool page whose copies are both gone took 0.25 to 0.55 s on average, with 32 reads in flight.

**Memory guests had not yet been through a real power loss or a partition between machines;** [entry 118](118-the-last-check.md) has that. `record.py` and `check.py` take them, and that run was rehearsed
with nine nodes on one machine and kills for power losses, which shows nothing about syncs.

## Our own mistakes

- `stolen_keys` at first sent requests in a form that is refused to everyone, and so proved nothing. Only its control, that a node can write its own record, showed that. We took the form from the wire.
- `copies_before_reservations` at first lost one node of three, and passed on the old build too. It now loses three of five.
- The run on 68adc08 took an ordinary function for a 47th scenario, which failed at once.
- `copied_disk` spent 90 s on a connection to the paused original, whose sockets the copy shared. It now has its own.
