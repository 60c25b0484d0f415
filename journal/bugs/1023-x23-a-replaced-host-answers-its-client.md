# X23: A replaced host gives its connected client old pages

Found by an independent tester (a model) of the ledger. The runbook had warned of it.

## How it showed

A host was cut off, and another machine took it over and acknowledged version 2 of 64 pages. A client that had stayed connected to the first machine read version 1 of all of them.

## Cause

The lease was checked once, when a connection was accepted. That was [a choice](../419-the-lease.md), so that the guests of a cut-off host would read on. It put availability before a right answer.

## Fix

A swap disk checks the lease after it has read a page, and before it answers. Without one the read waits. It is not parked, since the queue of parked reads is bounded and refuses when it is full.

Two more answers had the same gap, and wait too: the error for a lost page, which the successor may have written since, and the acknowledgement of zeros for a page that is free already, which asks no other node.

`lease.pml` now claims this of every read, not only of new connections.

## Test

`LapsedLease.AnOpenConnectionWaitsForARenewal`, and on processes `lease_test.HostAlone.test_open_and_new_connections_wait_once_the_lease_has_ended`. They replace checks that demanded the old behaviour, and fail without the fix.

## Cost

A host that has reached neither etcd nor a majority of its witnesses for 30 s answers no read of a swap disk until one of them is back, or an operator gives `trust-disk`. For a host without a pool, 30 s without etcd is enough. Paged guests are not affected.

A later tester (a model) found the cost wider than that. Reads also wait in two cases in which 0.2.0 answered:

- etcd and the pool have rebooted, and one pool node of three stays down.
- etcd is down, and two pool nodes of three have rebooted. Those serve reads of segments, but are no witnesses without etcd.

Both waits stay, since [Z15](1215-z15-a-reboot-of-etcd-and-a-witness-stops-writes.md) shows a stale page without either.

Each read and write looks at the clock once more.
