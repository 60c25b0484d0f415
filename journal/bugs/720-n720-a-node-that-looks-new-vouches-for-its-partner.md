# N720: An emptied node that looks new vouches for its emptied partner

Found by a developer, while working on another fix.

## How it showed

By reading, while mending [N617](617-n617-a-moment-old-disk-beside-an-empty-one.md), and then in a script. The two nodes with a host's newest catalog lose their disks, and etcd is restored from before one of them had joined.
The only other node that had met it is down at first. The host loses its disk too, and recovers stale pages, where it must wait.

## Cause

A node that takes itself for new, or whose disk half of the pool has confirmed, answered a peer that was catching up. That peer was then done with it. When the node learnt of its own loss later, the two no longer saw a joint one.

## Fix

A node that is new or has rebooted answers a peer that is catching up only once it has heard every peer itself.

## Test

`PoolWitness.AnEmptiedNodeThatLooksNewDoesNotVouchForItsEmptiedPartner` reads a stale page without the fix.

## Cost

If a node joins while a member is down, another that loses its disk goes on catching up until that member is back or retired. A host's recovery waited for that already.

## What failed

Nothing.

## Attack

Read only: two emptied or rebooted nodes that wait for each other, and a rebooted node that hears its emptied partner first. Nothing was found. A rebooted node's own question is always answered, so there is no cycle, and the third record covers the other order.
