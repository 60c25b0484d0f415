# Z7: One slow pool disk stalls every host

Found by an independent tester (a model), on real processes.

## How it showed

One node of four has syncs of 1 s, in a pool that garbage has made about 70% full. Four hosts fell from 2,000 to under 100 pages a second, with waits of up to 9 s. `status` named no pool node.

## Cause

Known in part, by the tester's reading. A demotion waits for all its refills, which are chosen however slow their holders are. A refill asks for its permit without a deadline. Without refills, a tight pool leaves uploads no choice of partner.

## Fix

Open. None was tried. Skip segments with a late holder, and bound both waits.

## Test

`SlowPoolDisk.HoldsUpNoWriteInAPoolWithGarbage` is expected to fail. In the simulator it failed with all of 12 seeds, and passed with a quick disk.
