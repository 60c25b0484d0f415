# N1572: A leader's snapshot spreads a bad bit

Found by an independent tester (a model) of the fixes to etcd's members.

## How it showed

A bit flipped in the leader's database, and a member that lagged by 11,000 entries returned before the leader's next check. It got the bit in Raft's snapshot, and answered from it for good. The leader could not rejoin, and a host's old disk served 8 stale pages of 8.

## Cause

Only the members' own copies were checked. The receiver of a snapshot has no log to check it against, so it sealed what it got.

## Fix

The leader's proxy holds a snapshot back until the database has passed a check against its seal and log (`src/etcd/raft_gate.h`).

## Test

`raft_gate_test.LeadersSnapshot` fails without the fix. The tester's script passes.

## Cost

One check for each snapshot. Beside a damaged leader the lagging member waits until that one's periodic check stops it. If the leader's log is damaged and the third member is down, etcd waits for the third.

## What failed

We also had a database that its own log cannot check yield to any one dissenter. After a compaction beyond their seals, a damaged member and the only other one then both stopped, and etcd did not come back. That rule was taken out.
So a bit that flips between the check and the transfer is still left to the comparison with the others; see [X25](1025-x25-a-damaged-etcd-database-spreads.md).
