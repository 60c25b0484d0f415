# Faults beside background work, and a fair match with Linux

The figures against the aims are in [docs/performance.md](../docs/performance.md). This is what we tried on the way.

## Smaller turns

Alone, a fault from the pool has a p99 of 2.8 times its yardstick; beside a writer, 7 times. We looked for one long callback. A profile of the busy loop had none
that stood out: copying was 4% of the samples in its long stretches, choosing an extent to clean 3%, and the rest was flat.

So we made the turns of background work smaller: 2 prefetches started and 4 installed, not 8 of each; 1 victim encrypted, not 2; the mover may pause after 2 records, not 8.
The builds in turn, on 8-core VMs:

| | Before | **Smaller turns** |
|---|---|---|
| `tiers/pool-busy`, p50, µs | 130, 145, 145 | 119, 126, 141 |
| p99 | 596, 596, 613 | 410, 410, 447 |
| `tiers/local-busy`, p50 | 46, 53, 56 | 46, 46, 53 |
| p99 | 183, 230, 230 | 133, 230, 244 |
| One host of `steady`, stall, % | 0.57, 0.53, 0.52 | 0.54, 0.53, 0.45 |
| `burst`, the floods' stall, % | 55, 63, 54 | 65, 64, 55 |
| The bystanders' | 4.0, 7.2, 3.8 | 6.6, 6.6, 3.7 |

`burst` pays a little: its floods wait a tenth to a quarter more often. We put the wide gap of its first round down to the machine, whose two speeds show in both columns.

The pool's p99 is now 5.1 to 5.7 times its yardstick, and still misses 4. The local p99 follows how many of the reader's pages happened to be demoted. We tried to keep them
local with two slower writers in place of one, and three or four times as many went to the pool; we do not know why. Choosing an extent and building a segment are still one callback each.

## Restart

Replay parses one small message for each page. Parsing into a buffer on the stack took a fifth off the samples in one profile each, on a busy machine.
A quiet one already restarts 8 GiB in 0.6 s, so we did not keep it.

## Linux killed its own guest

In two of the first three runs of `steady` on a swap file, the kernel killed the same `sort` guest in the warm-up, with gigabytes of swap free. Its report showed all but one page on the
active list: reclaim had given up. Counting only the runs that survive, or tuning the limit until they do, would both bend the comparison.

With cgroups of version 1, such a guest now waits instead. `bench` looks ten times a second, raises its limit by 256 KiB and says so. In the next two runs that happened four times, in
the warm-up, and not at all. Setting one guest's swappiness to 0 for two seconds brings it about at will. Version 2 has no such switch, and we had no machine with it.
