# Pages are compressed on the way in

## The problem

Many pages come back, or are overwritten, before the cleaner ever sees them. Compressing those is wasted, and expanding them is on a fault's path.

## What we built

**On the way in.** The pager's worker thread packs a victim when it copies it. The same bytes serve in DRAM, on local NVM and in the pool.

**Later** (083a64c, removed in 8cd171d; measured as the same change to b70a691). Only zeros are recognised on the way in. The cleaner opens each raw record that
it is about to move or demote, compresses it, and seals it again.

One host of `steady`, in turn, three rounds on an 8-core VM:

| | On the way in | Later |
|---|---|---|
| Written for each dirty byte | 1.05, 1.02, 1.04 | 1.80, 1.80, 1.80 |
| Faults from the pool | 8,328, 8,483, 7,928 | 17,450, 15,452, 13,876 |
| Faults from DRAM, first round | 56,712 | 31,151 |
| A swap-in from DRAM inside the daemon, p50, first round | 1.99 µs | 1.83 µs |
| Host daemon, cores, first two rounds | 1.18, 1.17 | 1.15, 1.16 |
| Mean stall, % | 0.69, 0.67, 1.37 | 0.92, 1.38, 1.07 |

The machine's speed drifted between runs ([085](085-a-fixed-wait-before-a-commit.md)), so trust the counts and not the stall.

## The choice

On the way in. Later saves a fraction of a microsecond in a fault of twenty, and next to no CPU. Raw pages fill both local tiers sooner, so nearly twice as many faults go to the pool, and
three quarters more is written. It also seals one version twice, which leaves only the 32-bit salt to keep two nonces apart.

Compressing for DRAM alone, and logging raw, was not built. It would keep the extra writes and save no work.
