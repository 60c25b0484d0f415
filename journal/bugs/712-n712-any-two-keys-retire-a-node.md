# N712: Others than the operator retire a node

Found by the outside review, as a part of S2.

This is the part of [S2](552-s2-one-pool-key-harms-any-host.md) that concerns retirements.

## How it showed

Two pool nodes' keys, or one forged record in etcd, retired any node, which deletes a host's pool pages. The same took a pool node out of the pool as drained. One reply stopped a host as retired, and two a pool node.
A drained node's key was still served by the pool. After a restore of etcd, a retired node's key could write there until the operator repeated the command.

## Cause

Nothing showed that the operator had decided it. A restored etcd was corrected by counting two witnesses.

## Fix

`host rm`, `pool rm` and `pool drain` sign an order with the authority's key. That key is never revoked, so an order stays valid. A retirement, or any state of a member but active, counts only with its order, and a node stops only when it is shown its own.
Pool nodes journal the orders. Any node may put a genuine retirement back into etcd, so one witness is enough, and the members' proxy refuses the retired key again. The order says whether the node had drained, so its own record no longer decides that.
Pool nodes refuse every member that has left, and a host never takes one back.

## Test

`Retirement.CannotBeForgedInEtcdOrByTwoPoolNodes`, `OnePoolNodeIsEnoughToPutItBackIntoAnEmptiedEtcd`, `ADrainedNodesKeyIsRefusedAlsoAfterARestoreOfEtcd` and `NoNodeStopsForAReplyWithoutTheOrder` in the simulator, and `stolen_key_test.Retirements` with real keys.
Both cases of the last fail without the fix. The simulator's use fields that did not exist before. The review has no script for this part.

## Cost

The three commands need `keys/ca.key`. A pool node journals about 100 bytes for each order. The records under `retired/` and `pool/` have changed. A node that finishes its drain during `pool rm --force` counts as removed by force.

## What failed

Revoking a retired node's key would have been simpler, but the node could then never learn why it is refused. Keeping the orders in the witnesses' own records would outgrow a request to etcd after some 30 retirements.

## Attack

Read: an order names its kind and its node, and each cluster has its own authority, whose key a renewal keeps. So no order can be replayed for another kind, node or cluster.
An unsigned record under `retired/` retires nobody, but makes etcd refuse that node's changes until it is erased; only a key that can stop etcd anyway can write one.
A member sees an order even if its command then fails, and can carry it out. [The promises](../688-recovery-in-release-0-1-0.md#not-promised) now say so. Neither of these was run.

Run: a drained node is removed, and then etcd is restored while a pool node and the host lose their disks. Every pool page came back without an operator (`ForgottenRemovalOfADrainedNode`).
