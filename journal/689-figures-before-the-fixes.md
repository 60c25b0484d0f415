# The figures before the fixes

These are the manual's former pages on performance, memory sharing, scale and the targets, kept for comparison. All predate [the fixes for an outside review's bugs](690-what-the-fixes-cost.md).
Later measurements overturned two claims: eight pool nodes do not carry Kestrel's steady load, and `surge` stalls its guests about five times as much. [Performance](../docs/performance.md) has the present figures.

## Performance

Every figure is from real processes, with durability, encryption and checksums on, and files on ext4. Cells with several figures give every run, in order. No run had a wrong, lost or refused page.
Limits are fixed; [sharing](#measurements) has the figures for shared memory, and [scale](689-figures-before-the-fixes.md) those for large clusters. [The journal](264-figures-before-the-new-pager.md) keeps the older figures.

The machines are virtual, with AMD EPYC cores and a virtual disk. A whole cluster and its guests share one, so the pool is a loopback round trip away.
The one with 32 cores was quiet. **Those with 8 cores drift** by a factor of two or more between runs, so compare only figures that were taken in turn.

| | Aim | Measured | |
|---|---|---|---|
| Stall against the baseline | 0.33x | 0.23x on `servers`, 0.20x on the programs that were kept back | Met |
| Mean stall, and the worst guest's, at 5,000 LRU swap-ins a second a host | 0.6%, 3% | 1.4% and 2.6% on `servers`; 1.2% and 2.8% on those kept back | The mean is **missed** |
| Against `naive` | 0.8x; 0.6x with scattered pages | 0.86x on `servers`, and 0.68x when scattered; 1.06x and 0.98x on [those kept back](400-hostile-workloads-again.md). On [30 other scenarios](385-heat-against-naive-everywhere.md), 0.26 to 1.29x | **Missed** |
| Against a Linux swap file; against zswap | 0.5x; 1x | 1.4x; 1.07x. With every core busy, 1.05x; 1.03x | **Missed** |
| Live programs' loss, against Linux on the same disk | 1x; 0.7x for a JVM | With idle cores and busy ones: Redis 1.13x and 1.03x, SQLite 0.97x and 0.93x, JVM 1.35x and 1.25x | **Missed,** except by SQLite |
| A guest's median wait for a page from local NVM | 30 µs | 56 to 60 µs ([why](390-where-a-faults-time-goes.md)) | **Missed** |
| Prefetches that are used | 80% | 86% on `servers`, as its guests count them, and 83% on those kept back; 65% there with shared limits | Met with fixed limits |

### Against the baseline

`tierswap bench workloads/servers.toml`, and the same for `held-out/held-out.toml`, at [the baseline](004-baseline.md) and at 70aeeba, in turn, on 32 cores.
The policy was tuned on `servers`. Nobody who worked on it saw the other programs. The baseline was patched to warm its guests in the same order, and had no accessed bits, as under QEMU.

| | | Mean stall, % | Worst guest, % | Demand swap-ins, thousands | Of those, from the pool | NVM bytes for each dirty byte | Daemons' cores |
|---|---|---|---|---|---|---|---|
| `servers` | Baseline | 6.20, 6.12, 6.08 | 19.5, 18.8, 19.1 | 487 to 490 | 21% | 1.6 | 3.6 |
| | 70aeeba | 1.43, 1.40, 1.49 | 2.6, 2.6, 2.9 | 210 to 211 | 6% | 0.6 | 1.6 |
| Kept back | Baseline | 5.82, 5.99, 5.99 | 18.8, 19.2, 19.3 | 470 to 475 | 21% | 1.5 | 3.5 |
| | 70aeeba | 1.23, 1.20, 1.12 | 2.8, 2.8, 2.6 | 169 to 177 | 2% | 0.5 | 1.5 |

Traces are replayed slowly, so that an exact LRU would swap in 5,000 pages a second on each host, which is Kestrel's rate. Inside the daemon, a demand swap-in of these runs took this long:

| | p50, µs | p99, µs |
|---|---|---|
| DRAM | 50 to 58 | 178 to 205 |
| Local NVM, with 10 µs added | 63 to 71 | 194 to 224 |
| The pool | 316 to 376 | 972 to 1,260 |

These times include the fault thread's move to the guest's core, which earlier builds left out. These guests sleep between faults, so every cache is cold. A guest that faults 2,000 times a second (`workloads/tiers/local.toml`, on 8 cores) itself waited a median of 60, 56 and 60 µs.

In turn on 8 cores, `steady` stalled 2.03, 1.60 and 1.46% at 17415aa. At a895e45, the last build before the new pager, it stalled 4.47, 5.30 and 3.21% without accessed bits.

### Against Linux

In a copy of `servers` with one host, set `nvm_read_us` and `nvm_write_us` to 0 and `nvm_direct = true`. Then, in turn, as root on a machine set aside for it:

    tierswap bench copy.toml
    tierswap bench copy.toml --peer linux        # or zswap

Each row is one 8-core machine, with runs shortened to 40 s. With busy cores, a process that never sleeps ran on each.

| Cores | Commit | Our stall, % | A swap file's | Ratio of the medians | zswap's | Ratio |
|---|---|---|---|---|---|---|
| Idle | 70aeeba | 3.04, 3.70, 2.97 | 2.54, 1.95, 2.15 | 1.4 | 2.99, 2.25, 2.85 | 1.07 |
| Idle, on a machine that grew noisy | 12ddaff | 3.76, 3.99, 7.17 | 2.64, 8.53, 5.29 | 0.75 | 3.93, 5.19, 5.65 | 0.77 |
| Busy | 12ddaff | 5.81, 5.17, 4.85 | 5.40, 4.54, 4.94 | 1.05 | 5.26, 5.01, 4.96 | 1.03 |

Linux is given the DRAM tier's memory, and zswap's pool is taken off its guests' limits. This kernel cannot make that pool smaller than 322 MiB, which may not suit it. Our own metadata is not counted.
Linux keeps every page on the local disk, whereas about a tenth of our faults go to the pool.

### Against naive

`tierswap bench` with `--policy heat` and `naive`, in turn, at about 7e93662. Each row is one 8-core machine. [Journal 385](385-heat-against-naive-everywhere.md) has all 32 scenarios.
`heat` may stall 1.1 times as much as `naive` plus a tenth of a point, and write 1.25 times its bytes. The three in bold break that bound.
An [independent run](400-hostile-workloads-again.md) at 70aeeba found it broken by `hostile/seesaw` too, at 1.27x, and by the bytes of `hostile/readers`, at 1.31x.

| | `heat`'s stall, % | `naive`'s stall, % | Ratio of the medians | The same for NVM bytes | For all swap-ins | Prefetches used |
|---|---|---|---|---|---|---|
| `servers` | 2.56, 2.68, 2.94 | 2.59, 3.64, 3.11 | 0.86 | 1.07 | 1.02 | 86% |
| `servers-scattered` | 2.39, 2.12, 2.77 | 3.99, 3.54, 2.77 | 0.68 | 1.02 | 1.03 | 85% |
| `servers-backup` | 3.01, 2.34, 2.27 | 4.53, 3.77, 4.41 | 0.53 | 0.93 | 1.03 | 94% |
| `steady` | 1.76, 1.46, 1.36 | 6.85, 4.03, 3.79 | 0.36 | 0.86 | 1.13 | 89% |
| `scanner` | 1.62, 2.75, 1.88 | 4.60, 5.67, 5.61 | 0.34 | 1.01 | 1.16 | 86% |
| `columns` | 3.31, 3.15, 3.26 | 5.06, 5.36, 5.37 | 0.61 | 0.94 | 1.25 | 89% |
| `pingpong` | 2.30, 2.18, 2.21 | 7.15, 8.09, 8.56 | 0.27 | 0.80 | 1.20 | 83% |
| `packed` | 3.66, 1.22, 1.38 | 6.30, 4.39, 4.57 | 0.30 | 1.00 | 0.97 | 89% |
| `faults` | 8.54, 7.90, 5.02 | 12.4, 12.4, 10.6 | 0.64 | 1.08 | 1.13 | 91% |
| `hostile/wakers` | 4.89, 4.85, 5.98 | 4.68, 4.88, 5.84 | 1.00 | 0.86 | 0.94 | |
| `uneven` | 12.2, 10.2, 11.7 | 7.28, 10.7, 9.07 | **1.29** | 0.98 | 0.97 | |
| `hostile/seesaw` | 6.56, 9.87, 3.39 | 8.10, 5.75, 2.40 | **1.14** | 0.74 | 0.92 | |
| `tiers/pool-busy` | 24.0, 24.6, 25.9 | 50.7, 48.6, 53.2 | 0.49 | **1.45** | 1.79 | 93% |

### Live programs

[`make bench-live`](../lab/live/README.md) gives the share of its throughput that a program loses at 1.6x. These are from one 8-core machine, at 12ddaff, with a standard error of 1 to 3 points.
The first two columns took turns in one run, and the last two in another.

| Idle cores; every core busy | With 10 µs added, NVM in the page cache | With nothing added | With direct I/O | Linux, with a swap file on that disk |
|---|---|---|---|---|
| Redis | 22%; 16% | 19%; 17% | 47%; 40% | 39%; 42% |
| SQLite | 33%; 31% | 27%; 26% | 43%; 28% | 46%; 38% |
| A JVM | 39%; 33% | 34%; 33% | 57%; 45% | 45%; 37% |

The figures depend on the machine. On a slower one, at 70aeeba, Redis lost 33% and 26% in the first column. There the last two columns were 48%; 40% against 43%; 39% for Redis,
54%; 39% against 56%; 42% for SQLite, and 66%; 55% against 49%; 44% for [the JVM](384-the-live-jvm.md). Before it had [a fault thread](260-a-thread-for-each-guest.md), Redis lost 46% and 87%.
The host daemon's memory was not always within its share: in the first two columns, Redis's total was up to 6% above what Linux was allowed.
We could not measure Linux with zram, because our machines do not allow it.

### Nearly full tiers

Kestrel's tiers are about 80% full before compression. Each row is `tierswap bench` on that workload, three times in turn with those it is compared with: at b4a75b4 on 32 cores, and at 5b6913a on 8.

| Workload | Tiers full | Cores | Mean stall, % | NVM bytes for each dirty byte | Ping-pong |
|---|---|---|---|---|---|
| `pingpong` | 31% | 8 | 1.77, 1.69, 2.00 | 2.45, 2.49, 2.40 | 0.7% |
| The same at 80f2025 | | 8 | 0.76, 1.39, 1.49 | 2.16, 2.24, 2.17 | 0% |
| `squeezed`: the same guests, with a third of the pool | 69% | 8 | 1.83, 1.81, 2.36 | **2.73, 2.67, 2.72** | 0.2% |
| `steady` | | 8 | 1.41, 1.57, 2.22 | 0.67, 0.69, 0.71 | 1.0% |
| The same at 80f2025 | | 8 | 1.16, 2.14, 3.25 | 0.86, 0.86, 0.93 | 0% |
| `packed`: `steady` with incompressible pages and Kestrel's proportions of tiers | 81% | 32 | 0.68, 0.79, 0.76 | 1.22, 1.23, 1.26 | 0% |
| | | 8 | 0.90, 1.19, 1.06 | 1.32, 1.33, 1.36 | 0% |
| The same with four times the pool | | 32 | 0.73, 0.78, 0.73 | 1.20, 1.20, 1.19 | 0.2% |
| | | 8 | 1.02, 1.21, 1.08 | 1.31, 1.34, 1.32 | 0.1% |
| `packed-faults` | | 8 | 3.46, 3.91, 3.42 | 1.63, 1.59, 1.60 | 0% |
| `uneven`: constant overwrites at random, on unevenly loaded hosts of 1 GiB | 78% | 32 | **7.32, 7.16, 7.37** | 1.86, 1.87, 1.87 | 0.3% |
| `hostile/handover` | 81% | 8 | 8.38, 7.75, 7.54 | **3.01, 3.06, 3.03** | 3.0% |
| `hostile/lopsided` | 81% | 8 | 4.12, 4.31, 3.50 | **3.64, 3.91, 3.88** | 0% |
| `hostile/greedy` | 80% | 8 | 2.35, 2.49, 2.47 | **5.70, 5.75, 5.88** | 0.1% |

Ping-pong is the largest share of the bytes written in any of the three. In `packed-faults`, a pool node that was killed, paused or wiped delayed no fault by more than 71 ms.
`pingpong` is worse than at 80f2025: it writes 0.39 unchanged pages for each changed one, where that build wrote 0.11. [The main cause](347-pingpong-against-the-older-build.md) is the choice of victims in a loop. In two later pairs of runs, its stall was 2.1 and 2.6 times that build's.
Durable NBD writes ran at 0.98 times that build's rate with 8 disks at depth 16, and 0.92 times at depth 1, before each swap disk had a thread of its own.
[Journal 341](341-wear-on-full-tiers.md) says where the bytes go, and [346](346-three-questions-about-reuse.md) why `uneven` stalls.

| Faults from the pool, on 32 cores | p50, µs | p99, ms |
|---|---|---|
| An idle pool: `tiers/pool-flooded` without its writers | 259, 274, 282 | 0.79, 0.82, 0.84 |
| Beside demotion at full speed: `tiers/pool-flooded` | 345, 325, 299 | **2.6, 2.4, 2.4** |
| Beside repair: `tiers/pool-repairing` | 299, 398, 282 | **2.3, 3.5, 2.2** |

`tests/drawn_rows.py 1..30` ran thirty drawn scenarios, up to 95% full, on real processes at about 508f57d. Nothing was refused, and the longest wait was 17 ms.
In simulation at 5b6913a, `tierswap sim space` refused nothing in 600 others, nor in 400 that were all 95% full, and no wait reached 0.6 s.

The chart is from simulation, with uniform overwrites. `tierswap plan` takes its factors for wear from the same kind of run. [Journal 240](240-reusing-space-in-place.md) has the rest.

![Stall and wear against fullness. The log's wear rises from 3 to 17 bytes, and that of reuse in place from 1.8 to 2.8](fullness.svg)

### Where these figures do not hold

- **Wear on nearly full tiers.** Hostile workloads at about 80% full write 3.0 to 5.8 bytes of NVM for each dirty byte, and more if their guests mostly read.
- **Bursts of swap-outs.** `surge` offers one host 131,000 pages a second, with local NVM full. In [one run](331-where-a-storms-loop-went.md) on 32 cores, the guests that wrote them stalled 6.5%, and the host's loop was nearly full. With the pool nodes and guests on the same 8 cores, they stall about half of their time. While local NVM has room (`flat-out`), a host saves 194,000 a second on 8 cores, and 255,000 on 32.
- **Large guests.** A daemon that is killed for a second holds up four guests of 16 GiB for 1.7 s on a busy machine. With a full Kestrel host's index it takes 2.7 s to start.
- **Slow disks.** A host has at most [4,096 evictions in flight](330-one-eviction-window-for-a-host.md), so syncs of 100 ms limit it to about 20,000 swap-outs a second. With 50 ms added to each, `smoke` stalls 9%.
- **Without real-time priority,** or with the daemon confined to cores that guests do not use, each fault wakes two cores. Redis then lost 39% in place of about 27%. A confined daemon with four cores or more now [polls](390-where-a-faults-time-goes.md), which shortens such waits by 10 to 40%.
- **Metadata** takes 1.3% of what a memory guest has swapped out, and [up to 2.9% after a long time](#large-guests).

### While nodes fail

`tierswap bench workloads/faults.toml`, three times on 8 cores, at b99aa04. Mean stall, outages included, was 5.4, 5.2 and 5.4%.

| Fault | Longest wait | Guests resumed, from its end | Two copies, from its end |
|---|---|---|---|
| A pool node killed for 8 s | 64, 51, 39 ms | At once | 0.6 to 0.7 s |
| A pool node paused for 5 s | 52, 53, 46 ms | At once | 0.6 to 0.8 s |
| The whole pool cut off for 4 s | 4.8, 4.6, 4.6 s | 0.8 to 0.9 s | 1.0 to 1.4 s |
| A host killed for 1 s | 1.5, 1.6, 1.5 s | 0.5 to 0.6 s | |
| A pool node wiped | 123, 136, 61 ms | At once | 3.4 to 4.0 s |

### Swap disks

    python3 tests/fio_rows.py

| Thousands a second, on an 8-core virtual machine, at 9fce90a | Write 8 x 16 | Read 8 x 16 | Write, depth 1 | Read, depth 1 |
|---|---|---|---|---|
| tierswap | 82, 72, 63 | 297, 290, 276 | 2.9, 2.3, 2.9 | 18, 20, 17 |
| nbdkit | 37, 34, 44 | 222, 233, 218 | 3.3, 3.6, 3.5 | 9.6, 11, 11 |
| qemu-nbd | 50, 46, 49 | 154, 138, 142 | 2.4, 2.6, 2.6 | 5.1, 5.5, 5.8 |

Each swap disk has a thread, as each peer has a process for each disk. At that commit, reads were 1.3 times nbdkit's. Durable writes were 1.3 to 1.6 times qemu-nbd's, where we aimed for 3; they share one journal, and its commits are the limit.
**Writes have since become [2.5 to 4.5 times slower](690-what-the-fixes-cost.md),** so that lead no longer holds. The peers were not measured again.
Those threads cut the stall of `burst` to a third, but add a quarter to a third at light load, since they have to be woken ([journal/320](320-a-thread-for-each-swap-disk.md)).

## Sharing a host's memory

### Measurements

All are of real processes, at commit `c8687e3` except for [the last](../docs/sizing.md#sharing-a-hosts-memory). A cell lists three runs, which were taken in turn with those that they are compared with. No page was wrong, lost or refused, and no host exceeded its budget.
The machine with 32 cores was quiet, and ran whole scenarios. Those with 8 cores ran one host of the three main scenarios, and drift by a factor of two or more.

| | Aim | `steady` | `servers` | `shifting` |
|---|---|---|---|---|
| Mean stall, shared against fixed | 0.33x | **0.50x** | **1.0x** | **1.1x** |
| The most that one guest loses, in points | 0.5 | **0.73** | **0.68** | **0.81** |
| Against a Linux swap file | 0.5x | **0.59x** | **1.9x** | **1.4x** |
| Against zswap | 1x | 0.48x | **1.5x** | **1.4x** |
| Highest overcommit with a mean of 1% and a worst guest of 5% | 2.2x; 2x on `servers` | 2.2x, in two runs of three | **1.2x** | 1.2x |

Bold figures miss the aim. Sharing pays where some guests are nearly idle, as in `steady`. In the other two every guest uses all of its memory, and [there is little to lend](372-why-sharing-gains-little-on-busy-hosts.md).

#### Against fixed limits

    tierswap bench workloads/steady.toml --limits fixed
    tierswap bench workloads/steady.toml --limits shared

Fixed limits also lend the DRAM tier. The last column is the largest rise in one guest's median stall, so it includes the noise of the unluckiest guest.

| | Cores | Fixed: mean stall, % | Shared | Ratio of the medians | Largest loss, and the guests above 0.5 |
|---|---|---|---|---|---|
| `steady` | 32 | 0.90, 0.94, 0.91 | 0.45, 0.45, 0.49 | 0.50 | 0.73; 1 of 60 |
| | 8 | 1.42, 1.18, 2.52 | 0.59, 0.53, 0.78 | 0.42 | 0.42; none |
| `servers` | 32 | 1.44, 1.54, 1.52 | 1.52, 1.58, 1.40 | 1.00 | 0.68; 2 of 60 |
| | 8 | 2.11, 1.93, 2.55 | 1.98, 2.02, 2.33 | 0.96 | 0.65; 4 of 30 |
| `shifting` | 8 | 2.10, 1.94, 2.53 | 2.05, 2.28, 2.35 | 1.09 | 0.81; 3 of 30 |
| `hostile/wakers` | 8 | 6.66, 5.47, 5.23 | 6.52, 5.09, 4.67 | 0.93 | 0.54; 2 of 16 |
| `hostile/greedy` | 8 | 4.62, 2.39, 3.17 | 0.96, 0.56, 0.71 | 0.22 | 0.53; 2 of 16 |
| `hostile/handover` | 8 | 24.1, 7.58, 8.64 | 12.1, 7.64, 8.00 | 0.93 | 0.63; 1 of 28 |
| `hostile/decoys` | 8 | 20.8, 11.8, 14.2 | 19.9, 11.9, 13.9 | 0.98 | 3.6; 7 of 16 |

#### A guest that wakes up

The aim is that it has its entitlement back within 2 s. Beside two guests that read at random without a pause, an idle guest lent until it held 30% of its entitlement, and then began to read at random too.
With 100 MiB of memory it held 90% after 0.26, 0.30 and 0.31 s. With 1 GiB it took 1.7 and 1.8 s, at 55,000 to 60,000 pages a second. A larger guest takes longer in proportion, and so misses the aim.

#### Overcommit

    tierswap bench workloads/steady.toml --limits shared --overcommit 2.2

| | Cores | Mean stall, % | Worst guest, % |
|---|---|---|---|
| `steady` at 2.2x | 32 | 0.88, 0.83, 1.26 | 2.7, 1.8, 4.0 |
| | 8 | 3.10, 1.86, 5.76 | 8.9, 5.9, 14.4 |
| `steady` at 2.6x | 8 | 2.90, 9.13, 3.09 | 9.2, 18.4, 10.7 |
| `servers` at 1.2x | 8 | 0.75, 0.58, 0.53 | 1.5, 1.1, 1.3 |
| `servers` at 1.3x | 8 | 2.41, 1.23, 1.62 | 5.7, 2.7, 3.7 |
| `servers` at 1.6x | 32 | 1.52, 1.58, 1.40 | 2.6, 2.7, 2.4 |
| `servers` at 2x | 8 | 12.6, 7.88, 5.59 | 29.1, 13.9, 12.0 |
| `shifting` at 1.2x | 8 | 0.71, 0.69, 0.49 | 1.5, 1.5, 1.0 |
| `shifting` at 1.3x | 8 | 2.60, 1.60, 1.47 | 4.2, 2.5, 2.3 |

Other tenants took processor time during the third run of `steady` at 2.2x on 32 cores. The answer depends on the machine as much as on the ratio: while one 8-core machine was three times as fast as usual,
a build just before this one stalled 0.69% on `steady` at 3x, and 0.6% on `servers` at 1.6x.

#### Against Linux with one limit for the host

    sudo tools/overcommit-chart measure results
    tools/overcommit-chart draw results > docs/overcommit.svg

These ran on 8 cores, with direct I/O and no added latency. All three had the same DRAM for guests and compressed pages together; our metadata and the kernel's are not counted.
This kernel cannot give zswap a pool of less than 322 MiB, which was taken off its limit, and a smaller pool might serve it better. The chart cuts ranges off at 6%.

![Mean stall against overcommit from 1.2x to 3x, for tierswap and for Linux](overcommit.svg)

| Mean stall, % | tierswap | Swap file | zswap |
|---|---|---|---|
| `steady` at 1.2x | 0.35, 0.41, 0.47 | 0.58, 0.71, 0.74 | 0.50, 0.58, 0.70 |
| `steady` at 1.6x | 0.89, 0.74, 0.73 | 1.25, 1.05, 1.50 | 1.70, 1.42, 1.53 |
| `steady` at 2.2x | 5.93, 1.86, 2.04 | 2.69, 1.89, 2.05 | 4.77, 2.67, 2.76 |
| `steady` at 2.6x | 4.35, 3.45, 17.2 | 5.30, 4.17, 5.87 | 5.14, 3.32, 11.4 |
| `steady` at 3x | 10.1, 5.33, 3.82 | 5.99, 3.12, 9.24 | 8.62, 4.03, 4.92 |
| `servers` at 1.6x | 4.23, 3.51, 3.76 | 1.94, 2.13, 1.79 | 2.54, 3.15, 2.33 |
| `shifting` at 1.6x | 4.64, 5.49, 7.71 | 3.23, 5.10, 3.92 | 3.91, 3.01, 5.53 |

Each of `steady`'s three runs is from another machine. From 2.2x on, the differences are within the noise.

#### Repeated at 70aeeba

The policy, the evictor and the DRAM tier changed after the runs above, so these were taken again, each on one 8-core machine. The programs that were kept back are `workloads/held-out/held-out.toml`.

| | Fixed: mean stall, % | Shared | Ratio of the medians | Largest loss, and the guests above 0.5 |
|---|---|---|---|---|
| `steady` | 3.28, 1.36, 0.93 | 0.67, 0.39, 0.38 | 0.28 | 0.07; none |
| `servers` | 1.65, 1.31, 2.36 | 2.07, 1.86, 2.00 | 1.21 | 1.2; 15 of 60 |
| `shifting` | 1.28, 2.55, 2.06 | 2.02, 1.87, 1.83 | 0.91 | 0.74; 3 of 60 |

The machines drifted, so the three pairs of `steady` gave 0.20 to 0.41, and those of `servers` 0.85 to 1.42. On a host whose guests are all busy, sharing may therefore cost stall.
In one run of `shifting`, sharing fetched 573,000 pages ahead, of which 46% were used; fixed limits fetched 106,000, and used 87%.

On the programs that were kept back, [an independent run](400-hostile-workloads-again.md) gave 0.73 times the stall of fixed limits, and no guest lost more than 0.23 points. With one host and runs of 40 s:

| Kept back, with shared limits | Mean stall, % | Worst guest, % |
|---|---|---|
| At 1.4x | 0.89, 0.83, 0.82 | 2.4, 2.2, 1.8 |
| At 1.6x | 1.17, 1.16, 1.38 | 3.1, 2.2, 3.2 |
| At 1.6x with direct I/O | 1.99, 1.85, 2.13 | 5.6, 5.2, 7.2 |
| A Linux swap file, in turn with that | 2.04, 2.20, 2.12 | 5.2, 5.2, 5.2 |
| zswap, in turn with that; two runs | 2.44, 3.60 | 7.1, 9.7 |

## Scale

Kestrel has 400 hosts, 12,000 VMs and 8 pool nodes, and may grow to two and a half times that. Each part below says whether its figures are
simulated, measured, or on paper. The first three parts are from the last builds before those fixes, and so are [two storms on separate machines](#on-separate-machines). The other storms are from commit 80f2025 or earlier, and had guests far smaller than Kestrel's; see
[what large guests cost](#where-these-figures-do-not-hold).

### Cores and network

These costs were measured on virtual machines with AMD EPYC cores and synced files for NVM, over loopback unless the last column says otherwise.

| Work | Cost | From |
|---|---|---|
| A pool node stores and relays 1 GB a second | 2.3 cores, of which its one loop takes 0.5. Across machines, at a fifth of that rate, 2.8 and 0.7 | `tierswap bench intake`, [journal/352](352-intake-again.md); [`surge-faults`](#a-pool-node-loses-power-in-a-surge) |
| A pool node answers a read | About 70 µs of its loop when it wakes for each. When it does not, a whole round trip is 33 µs | [journal/301](301-a-fault-from-the-pool.md) |
| A host swaps out to local NVM | 194,000 pages a second on 8 cores, which the guests shared | `workloads/flat-out.toml`; [journal/331](331-where-a-storms-loop-went.md) |
| A host swaps out through to the pool | 23,000 pages a second for each core of its daemon | [`surge-faults`](#a-pool-node-loses-power-in-a-surge), across machines |
| Three etcd members serve 100 hosts | 0.3 cores each when those are idle, and 1.5 while 3,000 VMs are admitted or removed | [`storm`](#the-storm-on-100-machines), across machines |
| A host with 30 guests has about 2,400 swap-ins and 2,100 swap-outs a second | Half a core, with its share of the pool nodes | One host of `workloads/servers.toml` |
| An idle host or pool node | Under 0.5% of a core | `tierswap up` |

What follows for Kestrel is on paper. It assumes that a quarter of the swap-outs and a tenth of the swap-ins reach the pool in the steady state, and that pages compress by half.

| | Steady | In the storm, with local NVM full |
|---|---|---|
| A host's cores | 1 to 2 | 6 for the daemon, so allow 8 |
| A host's link | 0.03 Gbit/s | 2.1 Gbit/s, so 10 GbE is enough |
| What each of 8 pool nodes must store | 0.26 GB/s, beside 25,000 reads a second | 6.7 GB/s |
| Its cores | 2 to 3, with its loop about half busy | 15 to 19 |
| Its link | 2 Gbit/s | 54 Gbit/s in, and half of that out, so 100 GbE |
| Each etcd member's cores | 1 to 2 | 4 to 6, if 400 hosts admit VMs at once |

**Eight pool nodes carry the steady load, but not that storm.** One loop limits a node to about 2 GB/s, and the most that we have measured is 1.1. The storm would need 27 nodes at the first rate, and 50 at the second.
With eight, it goes at full speed only while local NVM has room. A storm writes 30 GiB on each host, or 15 GiB compressed, so keeping that much free is the cheaper remedy. Otherwise the storming guests slow to what the pool takes.
A node that takes 2 GB/s needs 6 cores and 25 GbE. The network must also keep short messages from queuing behind uploads, or faults and grants [wait for tens of milliseconds](#the-storm-on-100-machines).
Two nodes on one machine could get both copies of a segment, so do not double them up.

### Large guests

    python3 tests/full_size_rows.py                       # 6 minutes and 48 GiB of memory
    python3 tests/full_size_rows.py --neighbour
    python3 tests/full_size_rows.py --guests 30 --gib 4   # 80 GiB of memory

These run `workloads/full-size.toml` on real processes, **with pages that pack to 350 bytes,** so all stay on local NVM. They were run at 74f21ad or just before it, and the figures in brackets at 6b03f82.
The 32-core machine was overloaded with other work. The quiet one had 8 cores and too little memory, so its guests were fewer or kept less.

| | Target | On the overloaded machine | On the quiet one |
|---|---|---|---|
| The longest wait when the daemon is killed for 1 s | 2 s | 1.7 s (2.2, 2.5) | 1.1 s with `--guests 2` |
| The same with 30 guests of 4 GiB | 2 s | **2.1 s, 2.5 s** | 1.5 s (2.1) with `--gib 2 --resident-mib 512`, which has as many pages out |
| The longest wait while a neighbour is changed, attached again and removed | 50 ms | 28 ms | 4 ms with `--guests 2` |
| The loop's longest turn in that run, warming included | | 35 ms | 16 ms (78) |
| The daemon's memory beyond its DRAM tier and 64 MiB, of what is swapped out | 1% | **1.3%** (2.7%) | |
| The same with 30 guests of 4 GiB | 1% | **1.3%** | |

That memory grows as pages come back and keep their copies: on paper to 1.7% under a tight quota, and to 2.9% at most. [Journal 361](361-the-daemons-memory.md) accounts for it.

### A full 48 TiB

    python3 tests/full_index_rows.py      # 10 minutes
    tierswap sim full-node                # 7 minutes and 8 GB

The first gives a real host daemon the index of a full Kestrel host: 30 swap disks of 16 GiB, with 47 million pages out. **The pages are tiny,** one byte repeated, and stay on local NVM.
It ran on a quiet machine with 8 cores.

| | Seconds | A bystander's longest read, ms | The daemon's memory, MiB |
|---|---|---|---|
| Adding the VMs | 1.3 | 23 | 25 |
| Filling them | 607 | 19 | 1,010 |
| `status`, `vm show` and `vm set` | 0.2 | 5 | 1,004 |
| Removing one VM | 0.6 | 2 | 1,001 |
| Restarting after a kill, until the first read | **2.7** | | 807 |

That memory is 0.5% of the 180 GiB swapped out. Memory guests need their pagers' state besides. The restart replays the whole index, and every guest's swap-ins wait for it. At 6b03f82 that took 10.5 s on this machine ([journal/360](360-restarting-a-large-host.md)).

The second gives two pool nodes 3 million segments each, which is 6 TiB in segments of 2 MiB, and 400 catalogs that list them all. **The disks are simulated, and each segment is one byte.** A real one has 16 blocks, which adds some 120 bytes to its entry.
The times are this machine's, for both nodes and their hosts.

| | CPU seconds | Longest callback, ms |
|---|---|---|
| Storing the segments | 299 | 5 |
| Storing the catalogs | 21 | 26 |
| Replacing the catalogs, as when every host has restarted | 14 | 21 |
| A quiet minute, in which each host lists its segments every 10 s | 21 | 13 |
| Restarting a node | 12 | 13 |
| Finding each second copy again | 20 | 1 |

The process peaked at 9.6 GiB, with both nodes and their simulated disks. With `--hosts 1 --segments 600000`, one host has 1.1 TiB in the pool and a catalog of 90 MB, and no callback took more than 11 ms.
A full node's restart takes longer than the 10 s that the others wait, so they begin to make copies that they later delete. Its segments are served by their partners meanwhile.

On paper, restoring a lost node's copies takes 37 minutes if there is room, since seven nodes copy 384 MiB a second each. `tierswap plan` works that out, and the nodes' memory, for any cluster.

Admitting 3,000 VMs on 100 hosts takes 4 to 5 s on one 32-core machine, and removing them 3 to 4 s (`tests/admission_rows.py`). That costs the etcd members 8 to 10 ms of CPU for each VM, so give them several cores.

### In simulation

    tierswap sim storm --seconds 4        # 4 minutes and 6 GB
    tierswap sim storm --seconds 4 --hosts 1000 --pool-nodes 20 --storm-hosts 250 --storm-vms 7500    # 13 minutes and 16 GB

The shipped hosts and pool nodes run on the [simulator](../lab/sim/README.md)'s clock. All VMs are admitted at once, with quotas overbooked four times, and overflow local NVM.
Every host then has 5,000 swap-ins and swap-outs a second, while a quarter of them storm at 1 GiB a minute for each VM. At the peak a pool node
loses power for good. Every answer is checked, and in the end every page is read with a second node stopped.

The numbers of nodes and VMs, and all times, are Kestrel's; bytes and bandwidths are both 256 times smaller ([journal/060](060-rehearsing-a-storm.md)). The hardware is assumed:

| | Link | NVM reads / writes |
|---|---|---|
| Host | 25 Gbit/s | 12 / 4 GB/s |
| Pool node | 200 Gbit/s | 72 / 24 GB/s |

Links serve in order of arrival, with no priority for faults. **Processors, TLS and the pager are not modelled.** Run just before `3ab1ce6`; times in ms.

| | 400 hosts, 8 nodes | 1,000 hosts, 20 nodes | Aim |
|---|---|---|---|
| VMs, and those that storm | 12,000; 3,000 | 30,000; 7,500 | |
| Admitting all VMs | 550 | 550 | |
| Swap-out p99.9 / max, until the loss | 4.3 / 8.2 | 4.6 / 9.4 | 50 / 1,000 |
| Swap-out p50 / p99 / p99.9 / max, loss included | 0.3 / 3.4 / 6.0 / 36 | 0.3 / 3.3 / 5.3 / 29 | The same |
| Grants; p99 / max | 13,421; 2.8 / 7.9 | 62,562; 2.7 / 9.0 | p99 10 |
| Bystanders' fault p99 / max | 0.61 / 4.4 | 0.60 / 4.0 | p99 1 |
| The same, from the pool alone | **3.6** / 4.4 | **1.8** / 4.0 | p99 1 |
| Refused, wrong or lost; pages read at the end | 0; 1,139,916 | 0; 2,855,374 | 0 |
| Busiest pool node's link / NVM | 58% / 65% | 56% / 64% | |
| etcd calls / writes a second; conflicts | 911 / 408; 0 | 2,278 / 1,020; 0 | |
| Connections of a host / a pool node, after the loss | 14 / 812 | 38 / 2,037 | |
| Memory of a calm host / a storming one / a pool node, KiB | 1,046 / 1,248 / 9,210 | 1,081 / 1,295 / 9,117 | |

Each column is one seed. Two more at 400 hosts gave a p99.9 of 5.8 and 6.1 ms, and at worst 35 ms.

**A pool node's death** costs a fault 3 ms, after which it asks the other copy. It costs a swap-out some 30 ms, because a late upload or catalog is hedged on other nodes
long before the node is known to be silent ([journal/103](103-a-rival-for-a-late-write.md)).

**Growth.** With two and a half times the hosts and the pool nodes:

| | Grew | Because |
|---|---|---|
| A host's etcd calls | Not at all: 2.3 a second | It uses keys of its own, and the list of pool nodes |
| A host's memory | 3 to 4% | It knows of pool nodes, and of no other host |
| A host's connections | 2.7 times | Two for each pool node that is up |
| Grants | 4.7 times: 1.9 for a host, and for a pool node | A host holds credit on every pool node |
| A pool node's connections | 2.5 times | Two for each host |
| A pool node's memory | Not at all | It follows the segments, at 400 bytes each |

So a host's cost follows the number of pool nodes, and not of hosts.

Smaller runs at `09f6d34`, with 100 storming hosts on 8 nodes, or 24 on 3:

| Option | Result |
|---|---|
| `--event add` | Worst swap-out 8 ms. 39 s after the storm the fullest node held 1.05 times the emptiest's |
| `--event drain` | Worst swap-out 29 ms. The node left 123 s after the storm, and the rest were within 1.01 |
| `--intensity 3`, more than the pool can take | None refused. Storming VMs' swap-outs took 31 ms, and 959 at worst; calm VMs on the same hosts 14 and 43. Bystanders' fault p99 was 1.3 ms |
| `--pool-size 0.7`, too little room | Swap-outs wait 10 s and are refused, on the storming hosts alone. These got 7.5 to 10.6 MiB of the pool each |

Only unused space is shared out. A host that overbooks gets space in order of asking, and none is taken back once it holds pages.

The other ways to forward and to grant are measured in [journal/061](061-forwarding-and-credit.md).

### On one machine

    tierswap bench workloads/storm.toml --guests memory      # or nbd; likewise storm-hard.toml and burst.toml

On an otherwise idle 32-core virtual machine with one disk: a run at `19a71d7`, and in brackets one at `3ab1ce6`. **Nothing was wrong, lost or refused.**

| | Guests | Swap-out p99.9 | Longest swap-out | Longest wait | Grants; p99, ms | Stall | Admitting, s |
|---|---|---|---|---|---|---|---|
| `storm` | Memory | **0.94 s (1.1)** | **1.7 s (2.2)** | 0.77 s (0.81) | 10,456; **173 (200)** | 2.4% (4.4) | (2.6) |
| | NBD | **2.2 s (2.3)** | **3.0 s (3.0)** | **1.15 s (1.05)** | 8,959; **130 (158)** | 5.1% (6.7) | (3.2) |
| `storm-hard` | Memory | 7.5 ms (8.9) | 26 ms (22) | 9.4 ms (6.8) | 11,475; 1.2 (1.2) | 0.006% (0.007) | (2.2) |
| | NBD | 33 ms (41) | 47 ms (67) | 16 ms (19) | 11,627; 1.9 (2.0) | 0.007% (0.007) | (2.5) |
| `burst` | Memory | 43 ms (**50**) | 57 ms (73) | 32 ms (41) | 76; 2.4 (1.3) | Floods **56% (62)** | (0.8) |
| | NBD | **89 ms (79)** | 94 ms (84) | 48 ms (29) | 40; 0.6 (3.8) | Floods **72% (66)** | (0.7) |

On a second machine `burst` was slower: the p99.9 was 50 and 163 ms, and the floods stalled 64% and 75%.

Bold figures miss what we aim for: a swap-out's p99.9 under 50 ms with none over 1 s, a grant's p99 under 10 ms, no wait of a second, and floods that stall less than half the time.

**`storm` wants more cores than the machine has,** for the quarter of a minute in which 150,000 pages a second go to local NVM and on to the pool. The machine is then 85% busy, and waits for its disk
for most of the rest. At `a454e99` guests stalled 28% and 19%, and the p99.9 was 3.1 and 4.3 s. A quarter of the storm, on eight faster cores, stalls 0.2 to 0.3% with a p99.9 of 205 to 325 ms.
[journal/104](104-where-a-storms-cores-went.md) says where the cores went.

**`storm-hard`** has no slack, but a lower rate. An old tenant has swapped out 85% of each host's NVM, and quotas are overbooked 12 times, so every page goes on to the pool and needs a grant.
Its 3,000 guests and 100 tenants swap out 31,000 pages a second. That is about the limit for NBD guests, whose many small syncs keep the disk busy. Memory guests left half of the cores idle.
A quarter of it, on the eight faster cores and half as fast again, had a p99.9 of 21 ms with memory guests and 63 ms with NBD guests.

**`burst`** is limited by the flooded host's one thread; the machine was 16% busy at most. The floods took 2.3 to 2.8 times their unstalled time with memory guests, and 2.9 to 4.0 with NBD guests. That works out at about 30,000 and 16,000 swap-outs a second at `19a71d7`, of the 131,000 offered.
The running tenants' fault p99 was 1.3 to 3.7 ms with memory guests, and 1.1 to 3.0 ms with NBD guests. With `threads = 4`, at `a454e99`, memory guests' floods stalled 18%.

### On separate machines

Each figure is from one run of `bench` [across machines](../workloads/README.md#across-machines). The machines were virtual, with 4 GiB a core, ext4 on a
virtual disk, and the usual added latency. Their traffic went through tunnels that used their own cores, and their processors may differ in speed by a factor of two.

#### The storm on 100 machines

`storm.toml` with memory guests, twice, at `5b6913a`. Each host had a one-core machine, and each of eight pool nodes and three etcd members a four-core one.

| | First run | Second run | Aim |
|---|---|---|---|
| Wrong, lost, refused | 0, 0, 0 | 0, 0, 0 | 0 |
| Stall, mean and worst guest | 0.50%, 1.1% | 0.50%, 1.5% | |
| Longest wait in a guest | 110 ms | 107 ms | 1 s |
| Swap-outs, of 2.8 million: p50, p99.9 and max | 12 ms, **200 ms**, 298 ms | 10 ms, **150 ms**, 264 ms | p99.9 50 ms |
| Grants, of 31,000: p50 and p99 | 3.8 ms, **52 ms** | 3.5 ms, **47 ms** | p99 10 ms |
| Admitting 3,000 VMs, on the slowest host | 4.3 s | 4.4 s | 5 s |
| Removing them, from the first host's start to the last one's end | 7.2 s | 7.1 s | 10 s |

**This network cannot show a grant's p99 of 10 ms.** In the second run, twenty hosts also timed bare TCP round trips, which the pool machines' kernels answered. Their median was 2 ms, and their p99 6 ms before the storm and 39 ms during its uploads.
That probably explains much of the swap-outs' tail too, since these hosts have 32 MiB of NVM and wait for uploads. We have not shown that. Stall is higher than in the [earlier runs](#earlier-storms), on other machines, and we do not know why.
[journal/353](353-storms-on-machines-again.md) has more.

#### A pool node loses power in a surge

`surge-faults.toml`, once, at `c81bb1c`: three hosts on eight-core machines, which their guests shared, and the same pool. Each host is offered 131,000 pages a second, and all but the first GiB must go on to the pool.
One pool node lost power and its unsynced writes 9 s into the surge, and started again 5 s later.

| | |
|---|---|
| Wrong, lost, refused | 0, 0, 0. The guests read back every page, and 2.6 million swap-ins were judged against their histories |
| Swap-outs a second on each host | **About 75,000,** for 35 s, so the storming guests stalled **38%**. Each host sent 240 MB a second, and 216 in its worst second during the loss |
| Swap-outs: p99.9 and max | **92 ms**, 173 ms |
| Longest wait in a guest, during the loss and at any time | 94 ms, 119 ms |
| After the node started: serving in; two copies in | 0.4 s, 0.9 s |
| The six other tenants of each host | Stalled **8 to 21%**, with a p99 of 15 to 19 ms |
| Busy cores: of a host's 8, and of those its daemon's | 5.2, 3.3 |
| The same of a pool node's 4 | 1.5, 0.5 |

So the loss hardly shows, but the hosts did not reach the full rate. No machine was out of cores, and we have not found what held them back; the tunnels are our suspect.

#### Earlier storms

In these and in the runs below, each host and each of three etcd members had a one-core machine, each of eight pool nodes a four-core one, and the code was that of `19a71d7`, unless said otherwise.

| | `storm.toml`, memory guests | The same again | `storm.toml`, NBD guests | `storm-400.toml`, memory guests, at `bdb7adf` |
|---|---|---|---|---|
| Hosts, guests | 100, 3,000 | 100, 3,000 | 100, 3,000 | 400, 12,000 |
| Wrong, lost, refused | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Stall, mean and worst guest | 0.20%, 1.3% | 0.18%, 0.88% | 0.39%, 1.2% | 0.047%, 0.69% |
| Waits in guests, p99 and max | 22 ms, 338 ms | 19 ms, 263 ms | 4.2 ms, 63 ms | 5.8 ms, 261 ms |
| Swap-outs | 2.76 million | 2.77 million | 2.69 million | 7.33 million |
| Their p50, p99.9 and max | 3.2 ms, **230 ms**, 376 ms | 3.0 ms, **259 ms**, 385 ms | 3.3 ms, 27 ms, 84 ms | 1.7 ms, **794 ms, 1.85 s** |
| Grants, and their p99 | 11,856, **122 ms** | 11,656, **109 ms** | 9,592, **17 ms** | 34,698, **22 ms** |
| Admitting every VM | 17 s | 17 s | 11 s | 32 s |

Bold figures miss what we aim for: a swap-out's p99.9 under 50 ms with none over 1 s, a grant's p99 under 10 ms, and no wait of a second.
In `storm-400.toml` 100 hosts have the storm and 300 swap lightly. Of those 300, all but eight shared eight-core machines, eight to a machine.

In the busiest two seconds the median host's one core was 95% busy, and the median pool node used 2.6 to 2.8 of its four. Two of the first run's pool machines lost a quarter of their
time to other tenants, so we changed them for the second, in which the worst lost an eighth. The tail stayed. An earlier try has no figures: we gave it 25 s to start, and 71 hosts were late.

The same 100-host runs were made earlier, on other machines of these sizes. The longest times have shrunk since, but not everything is better, and we do not know how much of the change is due to the code and how much to the machines:

| Then | Stall | Longest wait | Swap-out p99.9 and max | Grant p99 | Admitting |
|---|---|---|---|---|---|
| Memory guests, just before `a675f4e` | 0.12% | 301 ms | **891 ms, 1.27 s** | **130 ms** | 3.0 s |
| NBD guests, at `bdb7adf` | 0.20% | **1.24 s** | 11 ms, 49 ms | 4.6 ms | 5.5 s |

**The first limit is the pool nodes' processors.** Back then we also tried one-core pool machines, where the tunnel took nearly half of the core, and the pool could not keep up with the storm ([journal/056](056-an-overloaded-pool.md)). Guests
stalled 27% on average and 29% at worst, the longest wait was 1.2 s and the longest swap-out 4.6 s. None was refused until the last check, and nothing was wrong or lost.

#### Throughput

`pool.toml`, for 20 s, with five hosts for each pool node and every node on a one-core machine. The three clusters ran at the same time. The pool nodes were 84-99% busy, and the median host a third.

| Pool nodes | Stored, each byte twice | Of linear | Pages out and in, a second | Of linear | Stored, at `bdb7adf` |
|---|---|---|---|---|---|
| 2 | 42 MB/s | | 9,800 and 2,400 | | 51 MB/s |
| 4 | 92 MB/s | 110% | 21,600 and 1,600 | 95% | 100 MB/s |
| 8 | 172 MB/s | 102% | 40,200 and 4,700 | 92% | 188 MB/s |

The run with two nodes happened to read more for each node, which flatters the first ratio. The second counts a read as much as a write, though it costs less, so the truth lies between.
The older runs also read three to five times as many pages, so each node does less here than it did there.

#### Faults

`storm-faults.toml`, with NBD guests, twice. A loss of power killed the machine's programs and dropped its unsynced writes; we also emptied its runtime folder, as a reboot would.
Of 3,791,479 and 3,807,067 swap-ins judged against the guests' histories, **none was wrong and none lost**. They include every page of the 30 guests that died with their host, read back after its restart.

In the first run a pool node's machine was destroyed, and the new one came 74 s later than the scenario says. To keep to its times, the second cut that machine off, cut its power, and emptied its disk.
One link, from that machine to an etcd member, may have been down throughout the second.

| Fault | Run | For | Longest wait in any guest | Afterwards, serving in | Two copies in |
|---|---|---|---|---|---|
| A pool node loses power at the peak | 1 | 3.6 s | 46 ms | 0.11 s | 4.1 s |
| | 2 | 3.2 s | 33 ms | 0.19 s | 2.7 s |
| An etcd member loses power | 1 | 4.6 s | 54 ms | 22 s: it needs both others to rejoin, and the cut came first | |
| | 2 | 3.4 s | 56 ms | 1.2 s | |
| A host loses power | 1 | 4.0 s | 54 ms, on other hosts | 0.46 s | |
| | 2 | 3.5 s | 44 ms, likewise | 0.68 s | |
| A pool node, an etcd member and a host are cut off from the rest | 1 | 16.7 s | 16.2 s | 0.27 s | 0.87 s |
| | 2 | 16.2 s | 15.7 s | 0.46 s | 0.91 s |
| A pool node is lost, and a blank one takes its place | 1 | 125 s | **53 s** | 28 s, by its log | Not seen before the VMs were removed |
| | 2 | 53 s | 77 ms | 12 s | 12 s |

The second run refused nothing. Its swap-outs' p99.9 was 53 ms, and the longest took 1.2 s. At `a675f4e`, before [repair went first](../src/pool/README.md#grants), an absence of 52 s had 118,065 refused and a wait of 10.3 s.

The first run's absence was too long for this pool, whose quotas are overbooked three times. `status` found no single copies in its last 50 s, which is all that we kept. But the
other seven nodes were full, since NBD guests keep a copy of what they read back. Swap-outs took up to 9.3 s in the measured part (p99 3.0 s), and in the last check **374,344 were refused** and sent again until the node came.
An overbooked pool needs its [spare node](../docs/sizing.md) for the pages that guests really store.

Two things in the first run are not explained. While the blank node caught up, an overloaded one said once that 1.1 GiB had no second copy.
And a host that had no fault reported two failed checks, at about the time when its VMs were removed. No guest saw an error. We believe, from reading the code, that compaction took a removed VM's record for a damaged one. That is mended, but was not reproduced.

Admitting the VMs took 24 s and 14 s in these runs. After the second, removing them all at once was only three quarters done after some 50 s. The one-core etcd members were nearly fully busy at times, and are our suspect.

### What limits it first

The pool nodes' processors were also the limit on separate machines, when a node had one thread. The rest is on paper or simulated.

1. **A pool node's loop,** in a storm that local NVM cannot absorb. See [cores and network](#cores-and-network).
2. **The pool's NVM and links.** The simulated storm keeps them about 60% busy, with a node lost.
3. **Room.** Kestrel's quotas reserve 39 of the 45 TiB that the pool can grant, which seven nodes can just back. If no page compressed it would use 35 to 39 TiB, so a lost node's copies fit with almost nothing to spare ([journal/344](344-kestrel-after-losing-a-pool-node.md)).
4. **Work that follows the number of segments.** Each host lists its own on each node every 10 s, and a node looks through all of its own when a partner restarts or moves one. On a full node that is 300,000 names a second, or up to a quarter of its loop.

## Kestrel's targets

Kestrel is the cloud that tierswap was designed for, and these are its targets. No figure is from Kestrel's hardware or from real NVM, and most of those from processes had guests of about 100 MiB,
where Kestrel's have 16 GiB. The rows on size and on storms across machines date from commit 80f2025 or earlier. [Performance](#where-these-figures-do-not-hold) lists the known weaknesses.

*Processes* means a whole cluster on one virtual machine, with synced files and
added latency; *machines*, one virtual machine a node. [Performance](../docs/performance.md) and [scale](689-figures-before-the-fixes.md) have the runs, their commits and the commands.

| Target | Figure | How | |
|---|---|---|---|
| 400 hosts, 12,000 VMs, 8 pool nodes | Ran with small guests; nothing wrong, lost or refused | Machines, on an early build; simulation | Met in number; not tried with 16 GiB guests |
| Room for 1,000 hosts, 30,000 VMs, 20 pool nodes | Ran through a storm and a lost node; a host costs what it does among 400 | Simulation | Met |
| 5,000 swap-ins and swap-outs a second a host, a tenth of the bytes in the pool | `steady`: about 5,300 of each, prefetches included, with a third of the pages in the pool | Processes | Met |
| Mean stall at most 1% | `servers` 1.4%, and 1.2% on programs that were kept back. Nearly full tiers: 0.8 to 7.3% | Processes | **Missed** |
| 99th-percentile VM at most 5% | The worst of 60: 2.6 to 2.9% on `servers`, and 2.6 to 2.8% on programs that were kept back | Processes | Met in those two |
| Fault p99 under 250 µs locally, 1 ms from the pool | In those two, inside the daemon: 194 to 224 µs, and 0.97 to 1.26 ms. Beside demotion or repair at full speed, 2.2 to 3.5 ms from the pool | Processes | Met locally; **missed** from the pool |
| Storm: swap-out p99.9 under 50 ms, none 1 s, none refused | Swap disks 27 ms, 84 ms, 0. Paged memory 150 to 200 ms, 298 ms, 0. At Kestrel's ratios, with a pool node lost, 6 ms, 36 ms, 0 | Machines; simulation | **Missed** with paged memory on machines |
| Storm: 131,000 pages a second a host | Through to the pool, on 32 cores: 6.5% stall, and a swap-out p99.9 of 61 ms. On 8 cores, 194,000 while local NVM has room, and 50,000 to 70,000 through to the pool | Processes | The rate is nearly met on 32 cores; the p99.9 is **missed** |
| Storm: grant p99 under 10 ms | 17 ms with swap disks, 47 to 52 ms with paged memory, on a network whose bare round trips had a p99 of 39 ms; 2.8 ms simulated | Machines; simulation | **Missed** on machines |
| Storm: bystanders' fault p99 under 1 ms | 0.6 ms simulated; 1.1 to 3.7 ms in `burst` | Simulation; processes | **Missed** on processes |
| Losing a pool node or a manager delays no fault by over 1 s | Longest wait in three runs of `faults`: killed 64 ms, paused 53 ms, wiped 136 ms | Processes | Met |
| Service resumes within 2 s of a partition healing | 0.9 to 1.0 s | Processes | Met |
| A full node's copies restored within an hour | 37 minutes, if there is room | On paper | Met on paper |
| Ping-pong under 5% of NVM bytes | At most 1% in `steady` and `pingpong`, and 3% on nearly full tiers | Processes | Met |
| At most 2.5 NVM bytes a dirty byte | `steady` 0.7. `pingpong` 2.45 with paged memory; 4.8 with swap disks, where nearly every page must go to the pool. With tiers 69 to 81% full, 1.2 to 2.7, and 3.0 to 5.8 or more on the hostile workloads | Processes | **Missed** on `pingpong` with swap disks, and on `squeezed` |
| Index and heat under 1% of swapped bytes | 0.5% for a full swap disk. 1.3% for paged memory on `full-size`, with the pager's own tables, and up to 2.9% after a long time | Processes; on paper | **Missed** for paged memory |
| No wrong, stale or lost page; no grant beyond capacity; no VM beyond quota | An outside review then found 13 ways to a wrong answer and 24 to lost data, and later checks found more. Most are fixed, and [the checks from outside](680-checking-the-promises-from-outside.md) were repeated on the fixes | Simulation; processes | **Broken** by some of [the known bugs](../docs/known-issues.md) |
| Nothing refused while quota and reachable space remain | Before the fixes, none in the storms, in `squeezed`, `packed` or `uneven`, in 1,000 drawn scenarios up to 95% full, or in 30 on real processes. [The third promise](../docs/promises.md#the-four-promises) lists the refusals that a right answer needs | The same | **Missed** by some of [the known bugs](../docs/known-issues.md) |
