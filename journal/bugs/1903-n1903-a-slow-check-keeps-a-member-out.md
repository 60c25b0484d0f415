# N1903: A slow check keeps a lagging member out for ever

Found by an independent tester (a model) of the operators' tools, on real processes.

## How it showed

The leader's reads of its database were slowed to 12 s in all. A member that needed its snapshot had not caught up after 90 s, in 3 runs of 3. 0.2.0 took 1 s.

## Cause

The fix for N1572 holds a snapshot back until the database is checked. etcd gave up on the connection after about 8 s, and each retry began a new check.

## Fix

A retry joins the check that is under way, and one that has passed counts for as long again as it took. The check takes its own snapshot from etcd, since it may now outlast the one that is to be sent.

## Test

`raft_gate_test.LeadersSnapshot.test_a_slow_check_only_delays_it` waits in vain without the fix.

## Cost

Damage has up to twice as long to arrive between the check and the transfer.

## What failed

Nothing.
