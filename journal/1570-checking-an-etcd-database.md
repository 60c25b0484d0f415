# Checking an etcd database

## The problem

etcd's log has checksums, but its database has none. One bad bit in a key uncovers the value before, which is a valid record. That confirmed an old host disk ([X25](bugs/1025-x25-a-damaged-etcd-database-spreads.md)) and hid a restore ([X26](bugs/1026-x26-a-bad-bit-hides-a-restore.md)).

## Options (on paper; only the last was built)

| Option | Trouble |
|---|---|
| Only compare with the other members | It does nothing for a sole member, a backup, or members without a quorum |
| A checksum of the file, taken when etcd stops | A power cut leaves none |
| Only compare with the log | The log is purged, and `era` is seldom written |
| Apply the log a second time, and compare | One wrong guess about leases or alarms would condemn every member's disk at once |
| **A digest of the keys at a checked revision, and the log for what is newer** | It reads bbolt's format and etcd's requests, which ties it to etcd 3.4, as the log already does |

The digest is the *seal*. A revision never changes, so the seal stays true while etcd runs on, and a backup carries it along. Each later change must have a request in the log, in the same order. And no request that the database claims to have applied after its last change may be one that would surely have changed it.
Only a database that passes gets a new seal. A running member does that every 10 to 60 s, on a snapshot from etcd, and also compares the digest with the other members' keys at that revision.

## Measured

On processes, on a busy 32-core machine, with one member whose database had 94 MiB: 240,000 values of 12,000 keys.

| | 0.2.0 | With the checks |
|---|---|---|
| From a start until it answers, three times in turn | 2.1, 2.2 and 2.4 s | 2.9, 2.6 and 2.4 s |
| The supervisor's share of a core, over 125 s | Not measured | 4.6% |
| The supervisor's memory, at its peak and between checks | Not measured | 292 MiB and 22 MiB |

False alarms are the danger. Five campaigns of faults and power cuts, with 109 rounds in all, ran beside random swaps, deletions and compactions. No member called a disk damaged.

## What it does not cover

- A database that goes bad in service answers `etcdctl` until the next check, but no node or command.
- A compaction beyond the seal voids it until the next check, as does a snapshot from the leader for the changes since. The same holds for the first start of a disk without a seal, once its log has been purged. The structure is still checked, and the other members are still asked.
- A bit that flips between a leader's check of its database and the transfer to a lagging member is sealed there. It stays unless a majority disagrees.

## Wrong guesses

We first asked only that each change be somewhere in the log. A bit that turns a counter into its previous value passes that, so the order is checked too.
