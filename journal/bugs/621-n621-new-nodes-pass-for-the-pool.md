# N621: New pool nodes pass for the whole pool

Found by a reviewer who attacked another fix.

## How it showed

etcd is emptied while the pool is down, and a host loses its disk. Two new pool nodes start, or a new one and one with an empty disk. The host took itself for new, and served without its VMs or its pool pages.

## Cause

Nobody within reach named the old nodes, and the host did not look at the numbers of the new ones.

## Fix

Pool nodes are numbered in the order of their adding. A host with an empty disk, of which neither etcd nor any pool node knows, waits until every number below the highest member's is a member or has left. It names the node that it waits for.
A new node thus makes every older one count.

## Test

`ForgottenPool.TwoNewNodesDoNotLetAForgottenHostPassForNew` and `NorDoANewNodeAndOneWithAnEmptyDisk` failed without the fix.

## Cost

A new host does not start while a pool node has never been started, if one with a higher number has. `tierswap pool rm N --force` ends that wait.

## What failed

Nothing.

## Attack

Only read. The rule needs a node with a higher number than the forgotten ones, so it cannot help if every node within reach has a lower number and an empty disk. That takes two lost pool disks, and was not shown.
