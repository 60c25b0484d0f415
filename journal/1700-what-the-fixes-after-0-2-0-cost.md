# What the fixes after 0.2.0 cost

Three fixes lie on the data path: [whole blocks](bugs/1001-x1-a-misread-is-written-over-other-pages.md), [a second sync](bugs/1305-k5-a-deleted-marker-and-damage-cost-a-guest-its-pages.md) for a memory guest's swap-outs, and [the search for pins](bugs/1301-k1-pinned-stores.md).

## Method

0.2.0 (c7a19e5d) and 15408f35 ran in turn, three times each, on processes. The machine was an idle virtual one with 32 AMD cores, Linux 6.18 and ext4. The commands were `tierswap bench` with `workloads/servers.toml` and `workloads/surge.toml`, and `python3 -m tests.measurements.write_rows tierswap`. No page was wrong, lost or refused.

| | 0.2.0 | With the fixes |
|---|---|---|
| `servers`: mean stall, % | 1.41, 1.47, 1.60 | 1.36, 1.33, 1.48 |
| Its worst guest's stall, % | 2.66, 2.63, 2.90 | 2.55, 2.42, 2.69 |
| Its median swap-out, ms | 4.0, 4.0, 4.3 | 7.3, 6.9, 7.9 |
| Its swap-out p99.9, ms | 32, 34, 43 | 50, 58, 56 |
| Its daemons' processor time, s | 72, 73, 79 | 78, 76, 83 |
| **`surge`: mean stall of all guests, %** | 24.6, 21.9, 24.1 | **57.2, 57.1, 56.6** |
| Its worst guest's stall, % | 31, 27, 31 | 69, 69, 68 |
| **Its swap-outs, in thousands** | 2,145, 2,275, 2,169 | **683, 692, 712** |
| Its swap-out p99.9, ms | 1,090, 531, 442 | 71, 94, 73 |
| Swap disk: local writes a second, depth 1 | 1,012, 1,026, 970 | 923, 971, 937 |
| The same at depth 32 | 14,205, 13,503, 12,775 | 13,022, 11,837, 11,723 |
| Writes to pool pages, depth 1 | 634, 809, 638 | 703, 760, 727 |
| The same at depth 32 | 9,052, 9,808, 8,940 | 8,909, 9,702, 9,099 |

## What it means

Steady stall is unchanged, and a swap disk's local writes are 7 to 12% slower. **A storm gets a third of its former swap-outs.** Its shorter tail is no gain, but follows from that.

Nearly all of the storm's added stall is waiting for a frame, and the rate is the same in each run. That suggests a fixed limit. The first guess was that the kernel runs searches for pins one at a time, but a loop of bare `mbind` calls says otherwise. It ran for 2 s each time, with a load of 180 on 32 cores:

| Threads | Pages in a call | Calls a second | Pages a second, in thousands |
|---|---|---|---|
| 1 | 64 | 61, 54, 79 | 3.9, 3.5, 5.1 |
| 8 | 64 | 412, 388, 356 | 26, 25, 23 |
| 1 | 512 | 29, 17, 34 | 15, 8.7, 17 |

So calls overlap well, but on busy cores each takes 13 to 22 ms, and holds its worker that long. The daemon has 8 workers and batches of 64 pages, as in the second row, and the storm's rate is of that order. `surge` itself was not timed without the search, so this is still no proof.

The fixes stay, since each closed a loss of data. Searching on threads other than the workers, or in larger batches, is left to try.

## With the later fixes

0.2.0 and ab0568f8 ran in turn on the same kind of machine, twice each. [N1595's fix](bugs/1595-n1595-a-real-time-thread-stalls-every-eviction.md) has given the storm its swap-outs back.

| | 0.2.0 | With the fixes |
|---|---|---|
| `servers`: mean stall, % | 1.48, 1.48 | 1.45, 1.45 |
| Its median swap-out, ms | 3.9, 4.0 | 4.6, 4.9 |
| Its swap-out p99.9, ms | 29, 32 | 40, 52 |
| Its daemons' processor time, s | 73, 71 | 79, 79 |
| `surge`: mean stall, % | 23.5, 23.1 | 18.2, 24.1 |
| Its swap-out p99.9, ms | 447, 487 | 562, 531 |
| Swap disk: local writes a second, depth 1 | 890, 840 | 849 (one run) |
| The same at depth 32 | 13,270, 13,520 | 11,431 (one run) |
