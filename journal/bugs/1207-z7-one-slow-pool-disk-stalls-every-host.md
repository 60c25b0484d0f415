# Z7: One slow pool disk stalls every host

Found by an independent tester (a model), on real processes.

## How it showed

One node of four has syncs of 1 s, in a pool that garbage has made about 70% full. Four hosts fell from 2,000 to under 100 pages a second, with waits of up to 9 s. `status` named no pool node.

## Cause

A host did not know that a disk was slow. So it went on refilling that node's segments, and in a tight pool it had no choice of partner.
A refill's timeout did not help. A node that is slow to commit tells its callers to go on waiting, and in the simulator one refill held all demotions up for 16 s.

## Fix

A node says in each credit whether its present or last commit has taken half a second. While two other nodes have room, a host uploads to those, begins no refill on the slow one, and gives up waiting for one that is under way. Its records then go elsewhere.

`status` still does not name the node. Once the quick nodes are full, writes wait for the slow one, since waiting is better than a refusal.

## Test

`SlowPoolDisk.HoldsUpNoWriteInAPoolWithGarbage` failed with all of 12 seeds without the fix. With syncs of 2 s, the longest wait is now 0.36 to 0.48 s, with four seeds.

## Cost

The credit has a new field. A refill that is given up has been written for nothing.

## What failed

Avoiding the slow node was not enough by itself. The refill that was sent in the half second before the news still took 16 s.
