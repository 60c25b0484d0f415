# N872: A pool node writes its own retirement into catalogs

Found by a reviewer who attacked another fix.

## How it showed

In an attack on [S2](552-s2-one-pool-key-harms-any-host.md), a pool node named the largest number as its incarnation, and the host signed that into its catalogs. There it means that the host knew the node to be retired. By reading, a recovery after that node's real retirement would not have doubted it, and could have taken an old catalog for the newest while one other node was down.

## Cause

The host took any incarnation from a node's answer.

## Fix

It takes that one value only from the operator's order.

## Test

`HostilePoolNode.PutsNoRetirementIntoACatalog`, which fails without the fix.

## Cost

None.

## What failed

Nothing. A liar can still name a very high incarnation. That hides its later losses of a disk from a recovery, also after it has got a new key, so a node that was broken into should be retired.

## Attack

Read only. Both numbers in a node's answer pass the check, and a recovery takes the others from a catalog that the host has signed. Nothing was found beyond what is said above.
