# 2693. Why the pool works more in `servers`: a lead

## The question

After the fixes that followed 0.3.0, the pool nodes of `servers` took 50 to 100% more processor time, and the fault p99 rose from 335 to 410 µs to 410 to 473 ([2560](2560-what-the-fixes-after-0-3-0-gain-and-cost.md)). Those runs kept no counts by tier. **The cause is not proven.**

## What was measured

All is from processes on a busy shared machine, in single runs.

**A pool node has not become slower.** Both builds ran four guests of `servers` at the same moment, with four pool nodes.

| | 0.3.0 | After the fixes |
|---|---|---|
| Faults from the pool | 2,103 | 2,558 |
| The pool's processor time, s | 3.2 | 3.6 |
| Its loop; urgent threads; bulk threads, % of samples | 51; 26; 23 | 50; 26; 24 |
| A local swap-in's median; p99, µs | 109; 299 | 103; 274 |

**The share of faults from the pool varies widely between machines.** Where one host of `servers` took the whole 20 s to warm, 2.7% of its misses went to the pool. On quiet machines, which warm far sooner, that was 7 to 12% ([449](449-housekeeping-cores.md), [483](483-idle-vms-demotion-and-lenders.md)).

## The likeliest cause

Demotion stops choosing pages between 32 and 64 MiB/s, and the warm-up's burst decides what the pool holds ([457](457-sharper-demotion-and-the-balancer.md)). The fixes made evictions three times as cheap, so the burst is probably quicker, and the pool gets warmer pages.
More faults from the pool would explain both figures, since the slowest 1% of waits are mostly those. At 311 µs more for each, going from 12 to 3% would save about 15% of the stall (paper).

To settle it, compare `tiers.pool.demand_swap_ins` of 0.3.0, of this release, and of this release with `kRateToHasten` and `kRateToDemoteAll` a hundred times as large, on a quiet machine.
