# N925: An emptied pool node waits for a newcomer while another node is dead

Found by a tester who attacked the fix for [N924](924-n924-a-hidden-partner-hides-a-joint-loss.md).

## How it showed

A pool node is dead, and the others have handed its catalogs over. A new node joins, and then a third loses its disk. That one does not catch up until the dead node returns, although it would have without the newcomer.
`status` said that it was waiting for catalogs from the newcomer, which was running and looked well.

## Cause

A new node cannot know that it is new: it may be an emptied one that a restored etcd has forgotten. So it must hear every peer, and the dead node has handed nothing over for a node that it never knew.
Until then the newcomer refuses a peer that has lost data, since the two may have lost a catalog together.

## Fix

Fixed in part. A node's status lists the peers whose catalogs it still needs, and POOL_NODE_CATCHING_UP adds whom each of those must first hear from.

**Open:** the wait itself. It ends when the dead node returns, or is retired with `pool rm`. No page is lost, but a host that loses its disk meanwhile waits too.

## Test

`EmptiedNodeBesideADeadOne.NamesTheDeadOneWhileItWaitsForTheNewcomer` fails without the fix. `AlsoIfANodeHasJoinedSince` shows the wait, and is expected to fail. `CatchesUp` is the same without the newcomer.

## Cost

One field in a pool node's status.

## What failed

Built and undone: letting a node that looks new answer at once. The emptied node then caught up beside the dead one. But `PoolWitness.AnEmptiedNodeThatLooksNewDoesNotVouchForItsEmptiedPartner` failed:
the host served a stale page, since two nodes that had lost a catalog together admitted nothing. etcd had forgotten that one of them had ever run.

On paper: taking the word of the running peers that the newcomer is new. The node that it shared a catalog with is the emptied one, and the only other that has heard of it may be the dead one.

## Attack

On real processes, the emptied node waited as described, and `status` said whom the newcomer and a rebooted peer must first hear from. All caught up within a second of the dead node's return. Nothing new was found.
