# N722: A returning peer pairs with a daemon that was replaced

Found by a reviewer who attacked another fix.

## How it showed

By reading, while attacking [W7](507-w7-a-replaced-pool-daemon-still-takes-catalogs.md), and then in a script. A pool node is started on another machine while a peer is absent, and does not wait for that peer.
The peer returns where it hears only the first daemon, which is cut off from etcd, and the two acknowledge a catalog. The second daemon counts as caught up without it, so a recovery that missed the peer would serve stale pages.

## Cause

A peer refuses an earlier daemon only once it has heard the later one.

## Fix

Such a peer must take a new term in etcd. After that it reads the pool nodes' records there, and bars each node whose incarnation it has not heard. The first daemon cannot take a new term, since it stops when it reaches etcd.
A second daemon that starts after that reading sees the new term, and waits to hear the peer.

## Test

`ReplacedPoolNodeAndAnAbsentPeer.ThePeerDoesNotPairWithTheFirstDaemonWhenItReturns` fails without the fix.

## Cost

One more read of etcd for each new term. A node that has rebooted or joined during the peer's absence, and has not been heard by then, needs a new term too before the two share a catalog.

## What failed

On paper: believing a witness's report of the later incarnation. One node could then stop all others from pairing.

## Attack

A script showed that the peer still paired with the first daemon if etcd was restored from before the second one's start. That is fixed: [N842](842-n842-etcd-forgets-the-second-daemon.md). Only read: a catalog that the host carries meets the same bar.
