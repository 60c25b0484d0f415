# N740: A start that etcd has forgotten fences the next one

Found by the simulator's random seeds.

## How it showed

In about one of 80 seeds, once the simulator restored etcd beside lost disks. A host stopped with "another daemon has taken over this host's VMs", although no other daemon ran.
A script showed that this can happen long after the start, and then costs every local page.

## Cause

A start fences pool nodes with its new incarnation before it records a counter of that incarnation there. If it is cut short, its disk is lost and etcd is restored, only those fences still name the incarnation.
The next start could take the same or a lower one. When it met such a fence, it took its disk for an old one.

## Fix

A pool node tells a starting host the incarnation of its fence, and the host takes a higher one. That misses a node that is down. So a fence alone no longer costs the disk: the daemon stops, and its next start
checks the disk as after a reboot. The disk is still given up at once for a later counter, and for the fence of a later boot of the same incarnation, which only a copy of this disk can have made.

## Test

Both tests of `ForgottenStart` fail without the fix. `FenceOfALaterBoot.CostsTheDiskThatWentBackWithItsMarker` fails if no fence costs the disk. Four of 10,000 seeds with such restores have stopped that way since, and none was seen to lose a page.
One was traced: a node that had been down knew of a change that no majority had recorded, so that disk really was old.
The simulator allows the stop that is described under Cost once, for a host that lost its disk during a start which a restore of etcd followed, until that host serves.

## Cost

One field in a pool node's answer. If the only node with such a fence is down during the start, the daemon still stops once when that node returns. Its service starts it again.

## What failed

Nothing.

## Attack

Run: an old disk that goes back with its rollback marker, and whose own commits pass the other's counter before it meets the fence of a later *incarnation*. That fence used to cost the disk, and no longer does.
The host then waited with an order as its only remedy that would serve stale pages. Without any fence, the same disk was never found out. Both are [N880](880-n880-an-old-disk-with-its-marker.md), where both are fixed.

Scripted since, as [N920](920-n920-etcd-forgets-a-hosts-second-daemon.md): two daemons that were issued one incarnation. The later one is outrun by the counter that the other has recorded. If only etcd has that counter, both may serve for about a second.
