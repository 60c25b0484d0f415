# N1573: A member of a former history acknowledges new writes

Found by an independent tester (a model) of the fixes to etcd's members.

## How it showed

Two members began anew. The third started while they were paused for 5 s, or was itself paused while they founded. The leader then confirmed a write that only its own disk had. With that disk the write was lost, and no restore was noted. The paused member also panicked at every later start.

## Cause

Raft acknowledges any entry below a member's commit index without storing it. The check of [N1570](1570-n1570-a-former-disk-joins-a-new-history.md) ran only at a start, and took silence for the same history.

## Fix

On each connection that can bring etcd a message, the peer proxy first asks the other member for its term, and refuses without an answer. If that one has begun anew, this member stops, and catches up at its next start (`src/etcd/raft_gate.h`).

## Test

Both tests of `raft_gate_test.FormerHistory` fail without the fix. The tester's two scripts pass.

## Cost

One request for each connection between members. A new connection needs the other member's supervisor to answer on its client port. A member that runs 0.2.0 neither asks nor tells its term.

## What failed

Nothing.
