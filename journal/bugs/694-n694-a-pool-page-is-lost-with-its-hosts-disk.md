# N694: A pool page is lost with its host's disk

Found by the simulator's random seeds.

## How it showed

Seed 20004286, one of 6,000. Both nodes of a pool of two had found bad bytes in a host's segments. The host's disk then went back or was emptied five times in three seconds. The recovery lacked a page of which a copy had survived.

## Cause

The simulator's check was wrong. The bad bytes had no part in it. The page moved to the pool, and 2 ms later the host rebooted on a copy of its disk from just before that move. No write was missing from that copy,
and no other machine had heard of the move's commit, so the disk was current. The page was intact on it. The host served it as a local page, counted it as one, and deleted the copies in the pool.
Most of a second later the disk was lost, with the page's only copy. The check still took the page for one in the pool.

The host cannot tell such a disk from one that lost power just before the move's commit, where the page never left. To tell them apart, each move would have to be recorded by etcd or a majority of the pool, as a swap disk's write is.
But promise 3 lets a memory guest's pages move with two pool nodes and no etcd. In a pool of five, the other three and etcd can then confirm a disk of which they know nothing newer.
And a host that did notice would give up all of its local pages for an old disk, where it now loses none.

## Fix

A page stops being settled in the pool if its host starts on an old disk without a rollback marker, sends its first catalog, and has the page on local NVM. That start itself may still lose no such page.

## Test

`LossCheck.APageIsLocalAgainIfARebootUndoesItsMoveBeforeAnyoneHearsOfIt` fails without the change. With the change on top of the code that showed the bug, the seed passes.

## Cost

None. The daemons do as before. A page that is local again has one copy until its next move, as after a promotion.

## What failed

Finishing an interrupted move after a restart was considered. It does not help if the disk is from before the move began.

## Attack

Read, not run. No promise forbids this loss: nobody had been told of the move, the page read right after the reboot, and no copy of it survived the later loss of the disk. A host that recovers has no local page, so the change excuses nothing there.
The check does not itself prove that nobody had heard of the move. It would not notice a disk that comes back and keeps local a page that another run had moved.
