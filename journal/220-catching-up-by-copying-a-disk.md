# An etcd member catches up by copying a disk

## The problem

A member that could not confirm its disk deleted it, removed itself from etcd's membership, and came back as a learner ([016](016-starting-etcd-members.md)).
It did so after every reboot. An outside review found two ways in which that stops a cluster whose disks are all good.

- With one of five members away, etcd allowed the removal but refused the addition. The rebooted member had then given up both its disk and its place. One more reboot lost the quorum.
- If the leader rebooted just as the learner started, all three waited for ever. A learner that has not caught up lists itself as a voter, and the others counted on it ([091](091-a-roll-call.md)).

Both have one cause. The supervisor changed the membership at the moment when the cluster was weakest. While a member is out, three members are two voters, and both of them are needed.

## Options

| Option | Result |
|---|---|
| Keep learners, and turn off etcd's strict check of membership changes | Run, by setting `ETCD_STRICT_RECONFIG_CHECK=false` for the earlier build. It mends the first fault only |
| The same, and delete the disk later, and ask the others who is a learner | On paper it mends both. But if one of the two remaining voters loses its disk, there is no quorum to add or remove anybody, though only one disk of three is lost. etcd 3.4 also allows one learner, so one that dies blocks the next |
| Have the others elect a new leader, and then start from the old disk | On paper it is safe, since the member is then like one that was merely slow. But it votes before it has caught up, which we promise that no node does |
| Drop Raft's vote messages in a proxy until the member has caught up | Every member's peer traffic would pass through our code, for ever |
| **Never change the membership. Copy another member's disk while etcd is stopped, and relabel its log** | Built. It writes etcd's log format, which we only read before |

This is the recovery protocol of Viewstamped Replication, done outside etcd. The argument for its safety stands in `src/etcd/catch_up.h`.
It also replaced the ranking of entry 091. Since anybody can copy the newest log, it no longer matters how many members start, or in which order.
In that ranking the second of the majority could still be an old disk, which voted before it had caught up.

## Measured

On real processes, on a 32-core machine with a load average of 50 to 200. The campaign is that of [entry 221](221-a-campaign-against-etcd.md).

| | Learners | Learners, no strict check | **Copying** |
|---|---|---|---|
| One of five away, and two others reboot in turn | Stuck | Heals | Heals |
| The leader reboots as another member comes back | Stuck | Stuck | Heals |
| The leader loses its disk as another member comes back | Stuck | Stuck | Heals |
| Campaign seeds that failed, three members | 0 of 9 | 1 of 6 | 0 of 58 |
| The same, five members | 4 of 6 | 1 of 6 | 0 of 36 |
| One member reboots: seconds until it answers, three times | 0.9, 0.9, 0.9 | | 0.2, 0.2, 0.3 |
| All reboot, twice; then all reboot and one disk is empty | 8.4, 3.8; 8.5 | | 1.6, 1.6; 1.8 |

With a database of 300 MiB and as much log again, one rebooted member answered after 12.6, 13.4 and 12.8 s, and after a reboot of all three they answered within 14 to 18 s. All three then had the same hash of their keys.

## What it costs

- A member needs room for two copies of etcd's data, and every reboot copies the database. A learner was sent all of it too.
- `src/etcd/wal.cc` rewrites the record that names a log's owner, recomputes the checksums, and may append a term. The database and the snapshots are copied as they are.
  We have run this only with etcd 3.4.23. A log that it cannot check is never installed.
- An operator's `--alone` still changes the membership, so a member that is missing from the list adds itself, once its copy is complete.

## Wrong guesses

We meant to take every database from etcd's snapshot call. But an etcd that restarts without a quorum answers no client at all. Its file is then at rest, so we copy that, and check that it did not change.

The offset in the log no longer shows a rollback by itself, because a copied log may be shorter than the one that it replaces, under the same member id.
So each copy gets a random number in its owner record, which etcd carries into every later file.

The first version read the member list once more after the copy, and gave the copy up if that failed. etcd closes an idle peer connection after 5 s, so a copy that took longer
was always given up. With the large database one member took 141 s. The campaign's databases are too small to show that. The list is now read only before the copy.

We took a running member's files for its whole log. But a leader sends an entry before it writes it. If it stalls in between, while the one member that acknowledged the entry reboots onto
an old disk and catches up, it then commits an entry that only it has. We found this on paper. A supervisor now reports its log only once etcd's metrics say that it is not the leader.
