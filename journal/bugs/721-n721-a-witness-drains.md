# N721: A witness drains, and takes a term with it

Found by a reviewer who attacked another fix.

## How it showed

By reading, while attacking [W10](510-w10-an-obsolete-hand-over-counts-as-proof.md), and then in a script. In a pool of four, a node returns where one peer cannot hear it, so its new term has just two witnesses. One of them drains.
The node shares a catalog with the other, and goes down. That partner loses its disk, and etcd forgets the term. The partner relies on the obsolete hand-over, and calls itself caught up without the catalog. A recovery would then serve stale pages.

## Cause

A drain handed over segments and catalogs, but not what the node knew as a witness.

## Fix

While a node drains, its peers take over the terms in its reports. It leaves only once two staying nodes have reported each of those terms back, or all that stay if they are fewer. From then on it records no higher term.

## Test

`DrainedWitness.LeavesTheTermsThatItKnowsWithTheNodesThatStay` fails without the fix.

## Cost

A draining node and each peer exchange a report every 750 ms. If the staying nodes that must learn a term are down, the drain waits for them, and `status` says so.

## What failed

On paper: waiting until the node has told two others itself. The drain would then wait for a node that is dead.

## Attack

A drain also took third records with it, which a script showed and [N840](840-n840-a-third-record-leaves-with-its-node.md) mends.

Read, and not shown: the refusal of further terms is kept in memory, so a restart ends it until the node has read in etcd that it has left. A term could get it as a witness only in the second before the term's owner reads the same, and that owner has just reached etcd.
And a leaver that is cut off from etcd at its last step refuses terms until it is back, so in a pool of three a node that returns meanwhile cannot pair.
