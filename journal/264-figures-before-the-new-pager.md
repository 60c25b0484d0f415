# 264 The figures before the new pager

This was the page on performance until [the fault path](260-a-thread-for-each-guest.md), the policy and the use of space were replaced. It is kept for comparison.

Every figure is from real processes, with durability, encryption and checksums on, and files on ext4. Cells with several figures give every run, in order.
All were measured at commit 80f2025 or earlier, so they predate the mirrored journal. Unless a section names another commit, the code is that of 19a71d7, or of a fix just after it.

**Most of this page is about `steady`, the scenario that tierswap was tuned on.** It has a pool several times larger than it needs, guests of about 100 MiB that
tell the pager which pages they touch, and programs that often read in order. The next section shows what happens without those advantages.
Outside that section, no run of ours had a wrong, lost or refused page.

| | Aim | Measured | |
|---|---|---|---|
| Stall on `steady`, against the baseline | 0.33x | 0.15, 0.15, 0.21 | Met on `steady` only; about 0.9 on other programs |
| The same, against Linux with a swap file | 0.5x | 0.48 to 1.33; median 0.87 | **Missed** |
| The same, against Linux with zswap | 1.0x | 0.42 to 1.25; median 0.97 | At the line: **5 of 12 runs missed** |
| With NBD guests, against nbdkit | 0.5x | 0.36 and 0.18 on 32 cores; 0.75 to 0.99 on 8 busy ones | Met on the first, in two runs; **missed** on the second |
| Fault from DRAM, p50 | 1.5x a bare fault | 0.7 to 1.1 | Met |
| From local NVM, p50 and p99 | 1.5x, 4x | 1.2 to 2.3, and 3.0 to 6.0 | **Missed** in two rounds of three |
| From the pool | 1.5x, 4x | 1.3 to 2.4, and 3.3 to 6.1 | Met in two rounds of three |
| Either, while cleaning and moves run | 1.5x, 4x | 1.4 to 2.4, and 4.5 to 16 | **Missed** |
| Durable writes, 8 x 16: rate | 4x the best peer | 3.3 to 3.4 with four threads; 1.8 to 2.7 with one, the default | **Missed** |
| Their p99, and CPU | 0.5x, 0.5x | 0.18 to 0.35, and 0.11 to 0.27 | Met |
| Reads, 8 x 16 | No slower | 1.6 to 1.8 with eight threads; 0.8 to 0.9 with four; 0.2 to 0.3 with one | Met **only with eight** |
| Reads, and writes, at depth 1 | No slower | 2.4 to 3.6, and 0.94 to 1.24 | Met, but for one run of writes |
| From 1 to 4 threads | 3x | Reads 3.0 to 3.7, writes 1.2 to 1.8 | Writes **missed**: the disk is their limit |
| Host daemon's CPU on `steady`, and idle | 1.5 cores, 1% | 1.3 cores, 0.3% | Met |
| Its memory beyond the tier and the tables | 64 MiB | 121 to 128 MiB in all, where 130 are allowed | Met |
| Restart with 8 GiB swapped out | 1 s | 0.31 to 0.79 s | Met with swap disks; **missed** with large memory guests (10 s) |

## Where these figures do not hold

These are single runs of 80f2025 on a quiet 32-core machine, unless said otherwise. None of these weaknesses is fixed yet. The named scenarios are in [workloads/](../workloads/README.md).

**Nearly full tiers.** Kestrel's tiers are about 80% full before compression.

| Workload | Tiers full | Mean stall | NVM bytes written for each dirty byte | Swap-outs refused |
|---|---|---|---|---|
| `pingpong`, on 8 cores | 31% | 0.6% | 2.2 | |
| `squeezed`: the same guests, with a third of the pool | 69% | **85%** | 100 | **298** |
| Constant overwrites, on unevenly loaded hosts of 1 GiB | 77% | **57%** | 13 | **480** |
| `packed`: `steady` with incompressible pages and Kestrel's proportions of tiers | 81% | 0.7%; **7.5 and 9.0%** on 8 cores | 3.8; 6.3 on 8 cores | |

In `squeezed`, 288 MiB of pages had filled all 384 MiB of the tiers, and the daemons were nearly idle. The pool was full of copies of resident pages. A tight pool no longer keeps those, but [a second fault remains](191-why-full-tiers-collapse.md).

**Programs that the policy was not tuned on.** On six long-running server programs, `heat` stalled 1.6% and `naive` 1.4%. With direct I/O and no accessed bits,
on a noisy machine, those programs stalled 5.3 to 7.2% in three runs. The baseline stalled 6.6 to 6.8%, Linux with a swap file 5.3 to 13.8%, and zswap, which had more DRAM, 3.4 to 4.6%.
In `columns`, where guests read one array in order beside a working set that does not fit, they stalled 63% with `heat` and 1.3% with `naive`; [placement](../src/host/placement/README.md#victims) says why.

**Accessed bits.** The benchmark's memory guests share a bitmap of the pages that they touch. QEMU has no such bitmap. Without it, `steady` has 66% more waits.

**Large guests.** In `full-size`, a restart of the host daemon froze four 16 GiB memory guests for 10 s, while it went through their resident pages. Touching their 64 GiB for the first time took 200 s,
since every first touch is a fault that the daemon serves. Kestrel has thirty such guests on a host.

**Kestrel's storm rate.** `surge` offers one host 131,000 swap-outs a second for 20 s. The storming guests stalled 63%.

## Where a peer still wins

- **Linux, when cores are short.** Each of our faults needs two threads to be given a core, and Linux's need none. On a busy machine our stall triples or worse, and Linux's does not even double.
- **Linux, on the median fault:** 6 to 75 µs, against our 100 and more with direct I/O. Our guests wait about a quarter as often.
- **Linux, when guests fill their memory.** Each first touch goes through our daemon, and each swap-out is made durable. `steady` counts that as warm-up.
- **Linux, on CPU.** It needs no daemon, and ours keeps a core busy while faults are frequent.
- **nbdkit,** on many reads at once unless we have eight threads, on the CPU of a lone write, and on the tail of its guests' waits. It has every page in the kernel's cache, and no pool.

## The machines

All are virtual, with AMD EPYC cores and a virtual disk. A whole cluster and its guests share one machine, so the pool is a loopback round trip away.
**Their speed drifts,** by a factor of three and more on the 8-core ones, whose processors are shared with other machines. Compare only figures that were taken in turn.

| Called | Cores | Linux | `steady`: mean stall, % | Worst guest, % |
|---|---|---|---|---|
| A | 32 | 7.3 | 0.77, 0.57, 0.55, 0.71 | 5.7, 3.9, 4.2, 4.9 |
| B | 32 | 6.18 | 1.14, 1.08, 1.39 | 9.0, 8.5, 11.2 |
| Busy | 8 | 7.3 | 1.85, 2.08, 2.05 | 11.2, 13.8, 15.5 |

B's kernel packs threads onto few cores, so a woken guest often queues although most are idle. That is over a third of its stall ([journal 121](121-what-a-wait-is-made-of.md)).
While others built on A, one run stalled 2.7%.

| `tierswap bench --primitives`, on A | p50, µs | p99, µs |
|---|---|---|
| **Fault, handler polling: the bare fault** | 25.9, 17.8, 18.8 | 52, 34, 42 |
| Fault, handler asleep on another core | 61, 65, 56 | 119, 137, 84 |
| Fault, handler asleep on the guest's core | 7.9, 7.5, 7.7 | 13, 13, 14 |
| Durable 4 KiB write | 82, 84, 133 | 224, 224, 345 |
| **Round trip, server asleep** | 65, 47, 79 | 100, 87, 168 |

## Against the baseline, and against naive

`tierswap bench workloads/steady.toml` at [the baseline](004-baseline.md) and now, in turn, on B; and with `--policy heat` and `naive`, in turn, on A.

| | Mean stall, % | Worst guest, % | Waits, thousands | Wait p50 / p99, µs | Demand swap-ins from the pool, thousands | NVM written, GiB |
|---|---|---|---|---|---|---|
| Baseline | 7.51, 7.25, 6.78 | 25.8, 24.7, 23.0 | 848 to 859 | 133 to 150 / 1,260 to 1,500 | 87 to 90 | 2.5 to 2.6 |
| Now | 1.14, 1.08, 1.39 | 9.0, 8.5, 11.2 | 207 to 210 | 73 to 79 / 1,260 to 1,370 | 9 to 10 | 1.3 |
| Naive | 3.03, 2.38 | 12.6, 8.6 | 952 | 46 to 52 / 410 to 649 | 77 to 81 | 2.0 |
| Heat | 0.57, 0.55 | 3.9, 4.2 | 210 to 215 | 49 / 460 to 487 | 7 | 1.2 |

With `scanner.toml`'s scanner beside them, the same guests stalled 0.80%, and 0.71% in the next run without it. On a busy machine it was 3.9% against 2.0%.

## Against Linux

In a copy of `steady`, set `nvm_read_us` and `nvm_write_us` to 0 and `nvm_direct = true`. Then, in turn, as root on a machine set aside for it:

    tierswap bench copy.toml
    tierswap bench copy.toml --peer linux        # or zswap

![Mean stall of every run](against-linux.svg)

Each row is one busy 8-core machine.

| Peer | Ours, % | Theirs, % | Ratio |
|---|---|---|---|
| Swap file | 2.82, 1.56, 1.41 | 2.82, 2.67, 2.93 | 1.00, 0.58, 0.48 |
| | 3.44, 3.71, 2.93 | 4.07, 4.14, 3.91 | 0.85, 0.89, 0.75 |
| | 4.03, 4.49, 1.75 | 5.64, 3.38, 3.24 | 0.72, 1.33, 0.54 |
| | 3.07, 4.01, 2.66 | 3.09, 3.36, 2.89 | 1.00, 1.20, 0.92 |
| zswap | 5.13, 6.13, 5.27 | 7.90, 5.38, 5.33 | 0.65, 1.14, 0.99 |
| | 6.50, 4.90, 2.60 | 5.59, 3.93, 2.92 | 1.16, 1.25, 0.89 |
| | 2.78, 1.35, 1.47 | 2.97, 2.60, 3.49 | 0.93, 0.52, 0.42 |
| | 5.12, 3.96, 3.90 | 4.51, 3.93, 4.08 | 1.14, 1.01, 0.96 |

The ratio follows the machine's state: in the five runs where ours stalled under 2%, it was 0.42 to 0.58. On calm machines of this kind, where Linux stalled 1.4 to 2.8%, an earlier build (about b70a691) had 0.48 to 0.71 of
the swap file's stall and 0.58 to 0.77 of zswap's. That is no regression: run in turn with the newer build on these busy machines, 5668b33 stalled 2.6 to 5.8%, against 1.4 to 4.0%.

**zswap had more DRAM than we did.** These kernels have cgroups of version 1, where zswap can only be capped in whole percent of RAM. So it had 322 MiB, outside the guests' limits;
our tier has 48 MiB a host. With cgroups of version 2 both peers have been run only under emulation, on Debian's 6.1, to show that they work and put everything back.

Each Linux guest may keep its `resident`, and its page tables besides ([journal 087](087-the-floor-and-linux.md)). Our pager prefetches, and was told which pages each guest touched, which it is not under QEMU; Linux had its default read-ahead and no multi-generation LRU.

## A fault from each tier

    tierswap bench --primitives
    tierswap bench workloads/tiers/dram.toml        # and local, pool, local-busy, pool-busy

On A. One guest reads incompressible pages at random, 2,000 times a second, and times its own faults. The yardstick is the bare fault that `--primitives` measured in the same round, plus the 10 µs added to NVM, plus a round trip for the pool.
In the busy rows another guest writes 17 MiB a second that do not fit.

| | Yardstick, µs | p50, µs | Ratio | p99, µs | Ratio |
|---|---|---|---|---|---|
| DRAM | 26, 18, 19 | 19, 19, 18 | 0.73, 1.07, 0.96 | 77, 71, 84 | 3.0, 4.0, 4.5 |
| Local NVM | 36, 28, 29 | 42, 63, 52 | 1.17, 2.27, 1.81 | 109, 168, 119 | 3.0, 6.0, 4.1 |
| Busy | | 52, 55, 69 | 1.45, 1.98, 2.40 | 387, 434, 410 | 11, 16, 14 |
| Pool | 101, 75, 108 | 133, 178, 141 | 1.32, 2.37, 1.30 | 335, 460, 355 | 3.3, 6.1, 3.3 |
| Busy | | 158, 150, 163 | 1.57, 2.00, 1.51 | 460, 487, 487 | 4.6, 6.5, 4.5 |

A read from local NVM takes 14 to 20 µs inside the daemon, yet its guest waits 23 to 44 µs longer than for DRAM. We suppose that its core has gone into a deeper sleep by then.
While moves run, applying a large one still holds the loop for over 100 µs, a few times a second ([journal 110](110-commits-beside-faults.md)).

## While nodes fail

`tierswap bench workloads/faults.toml` on A, one run for each kind of guest: paged memory, then swap disks. Mean stall, outages included, was 6.1% and 7.3%.

| Fault | Longest wait | Guests resumed, from its end | Two copies, from its end |
|---|---|---|---|
| A pool node killed for 8 s | 83 ms, 5 ms | At once | 0.7 s, 1.4 s |
| A pool node paused for 5 s | 8 ms, 8 ms | At once | 0.04 s, 0.3 s |
| The whole pool cut off for 4 s | 4.6 s, 4.5 s | 0.97 s, 0.86 s | 1.6 s, 1.6 s |
| A host killed for 1 s | 2.4 s, 1.3 s | 1.41 s, 0.30 s | |
| A pool node wiped | 568 ms, 578 ms | At once | 4.6 s, 6.0 s |

## Swap disks

    python3 tests/fio_rows.py
    tierswap bench copy.toml --guests nbd          # and --peer nbdkit; no added latency, and no direct I/O

| Thousands a second, on A | Write 8 x 16 | Read 8 x 16 | Write, depth 1 | Read, depth 1 |
|---|---|---|---|---|
| tierswap, 1 thread | 110, 92, 123 | 143, 130, 171 | 6.0, 6.0, 5.0 | 39, 37, 41 |
| 4 threads | 165, 165, 151 | 515, 482, 510 | 5.9, 6.4, 6.5 | 29, 27, 28 |
| 8 threads | 138, 131, 127 | 1,058, 977, 961 | 6.0, 6.3, 5.0 | 26, 26, 31 |
| nbdkit | 27, 28, 26 | 650, 591, 548 | 6.5, 5.5, 4.0 | 16, 13, 11 |
| qemu-nbd | 49, 51, 45 | 162, 167, 156 | 4.9, 3.7, 3.2 | 9.0, 8.4, 8.6 |

A bare program that only writes and syncs in our pattern also reaches only 3.3 times qemu-nbd ([journal 111](111-durable-writes-again.md)). A lone write costs three times nbdkit's CPU, since two threads stay awake for it.

| `steady` with NBD guests | Ours, % | Theirs, % | Ratio |
|---|---|---|---|
| nbdkit, on A, where its sixty servers took the load to 600 while the guests filled | 2.06, 1.54 | 5.75, 8.62 | 0.36, 0.18 |
| nbdkit, on B | 2.32, 3.09, 2.42 | All three runs failed | |
| nbdkit, on a busy machine | 3.47, 4.12, 3.39 | 4.14, 4.18, 4.52 | 0.84, 0.99, 0.75 |
| qemu-nbd, on two that were busier | 7.8, 10.9, 10.2; 6.0, 10.2, 12.0 | 11.1, 10.5, 9.7; 8.6, 8.2, 7.3 | 0.70, 1.04, 1.05; 0.70, 1.26, 1.65 |

We did not keep the messages of the runs that failed on B. We suspect that a server ended as its guest hung up after the last check; `bench` now allows that, but has not been run there again.

## CPU, memory and restart

On A, each host daemon of `steady` used 1.30 and 1.32 cores, of which one is its polling loop. Polling stops with fewer than four cores, or when under a fifth of them is idle. With 64 idle swap disks it uses 0.3% of a core.

Its peak there was 141 and 148 MiB, with a tier of 48 and, on paper, tables of 45. With a tier of 64 MiB and eight VMs writing flat out, it peaked at 121 to 124 MiB with one thread and 128 with eight
(at about 0e8eae1; [journal 083](083-a-bound-on-memory.md)).

`python3 tests/restart_rows.py` times a killed daemon from its start until every swap disk has given a right answer, with all pages on local NVM. Cold means that the file was dropped from the page cache.

| Swapped out, on A | Warm, ms | Cold, ms |
|---|---|---|
| 1 GiB | 92, 119, 96 | 135, 97, 102 |
| 8 GiB | 311, 572, 360 | 478, 793, 459 |

That time goes to replaying the index; no page is read but the last commit's.

## Trade-offs that were built both ways

[Polling against sleeping](026-where-a-fault-is-served.md), [a fixed wait before a commit](085-a-fixed-wait-before-a-commit.md),
[a wait that depends on the traffic](081-how-long-a-commit-waits.md), [compressing on the way in against later](086-when-to-compress.md),
[LZ4 against zstd](122-packing-harder.md), and [a worker that gives way to guests](121-what-a-wait-is-made-of.md).
