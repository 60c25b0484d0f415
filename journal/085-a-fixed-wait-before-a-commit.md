# A fixed wait before a commit buys little

## The problem

A commit starts as soon as somebody waits for it and the last has ended. Holding it back would put more swap-outs under one sync, and leave the loop more time
for faults. Memory guests write ahead of need, so we thought that they would not feel it.

## Measured

Every commit that has a waiter sleeps first (75e9b8a, removed in 8cd171d; measured as the same change to b70a691, before the rule of [081](081-how-long-a-commit-waits.md)).
One host of `steady`, the builds in turn, three rounds on an 8-core VM. The last column is 2,000 writes, one at a time, from a Python client on another.

| Wait | Mean stall, % | Written for each dirty byte | All daemons, cores | Swap-out p50, ms | A lone write's p50, µs |
|---|---|---|---|---|---|
| **None** | 0.69, 0.67, 1.37 | 1.05, 1.02, 1.04 | 1.42, 1.40, 1.50 | 1.1, 1.1, 1.9 | 303, 268, 264 |
| 50 µs | 0.72, 1.19, 0.54 | 1.04, 1.01, 1.02 | 1.42, 1.52, 1.37 | 1.2, 1.6, 1.0 | 365, 339, 356 |
| 200 µs | 0.53, 1.42, 0.69 | 1.01, 1.03, 1.00 | 1.33, 1.49, 1.39 | 1.0, 2.0, 1.2 | 567, 504, 522 |
| 1,000 µs | 0.53, 1.19, 0.58 | 1.00, 1.05, 1.02 | 1.31, 1.47, 1.34 | 1.6, 2.3, 1.7 | 1,361, 1,344, 1,364 |

After the first round we believed that 200 µs took a quarter off the stall. Then it doubled for five runs in a row, whatever the build, and we saw how little
one round means. On a steadier machine, 200 µs gave 0.56%, 0.51% and 0.47%, against 0.57%, 0.53% and 0.52% for none.

## The choice

No fixed wait. It saves about 2% of the bytes and perhaps 5% of the stall, no more, since the pager already writes its victims in batches. A lone writer pays all of it, in a row where the peers are
ahead already. What does save wear, with swap disks, is the wait of 081, which a lone writer never meets.
