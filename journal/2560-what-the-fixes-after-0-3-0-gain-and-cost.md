# What the fixes after 0.3.0 gain and cost

## The question

The fixes after 0.3.0 mend losses, and one of them finds pins [by reference counts](2423-the-count-of-references-reviewed.md). What do they do to speed? And why do storming guests stall more with direct I/O: is that the disk's limit?

## Method

0.3.0 (4ea32c21) and c1f9935d ran in turn, three times each, with no warm-up run. All is measured on processes, on an idle 32-core virtual machine (AMD EPYC, Linux 6.18 with BTF, ext4 on one virtual disk), as root. Each run was `tierswap bench workloads/NAME.toml --json FILE` for `surge`, `servers`, `vms` and `overload`. The fixes were measured together, so no figure is of one alone.
Each cell gives the three runs in order. **No page was wrong, lost or refused in any run.**

**The machine was idle, but the one under it was not.** Its processors waited for real ones for 25, 144 and 1,085 s in the runs of 0.3.0, and for 93, 1,110 and 266 s in those of c1f9935d. That is known only for a whole run. The figures suggest one bad spell, from the second `overload` of c1f9935d to its third `surge`, which covers the whole third run of 0.3.0. No run was dropped or repeated.

A script read `/proc/diskstats` from second 22 to 38 of `surge`, and from 10 to 38 of `overload`. In `surge` it also sampled the states of the host daemon's threads.

## `surge`

| | 0.3.0 | c1f9935d | c1f9935d, direct |
|---|---|---|---|
| Storming guests' mean stall, % | 68.1, 69.1, 78.9 | **5.5, 1.3, 47.0** | 19.2, 52.0, 16.0 |
| The worst of them, % | 68.3, 69.4, 79.2 | 6.7, 2.1, 50.5 | 22.4, 54.6, 18.0 |
| All guests' mean stall, % | 57.0, 57.9, 66.4 | 5.1, 1.5, 39.9 | 17.0, 44.8, 14.3 |
| Swap-outs done, thousands; the storm offers 2,580 | 694, 658, 234 | 2,598, 2,597, 1,441 | 2,530, 1,244, 2,604 |
| Swap-out median, ms | 22, 24, 65 | 18, 18, 28 | 21, 35, 20 |
| Its p99.9, ms | 79, 79, 365 | 87, 119, 130 | 150, 194, 141 |
| The longest, ms | 106, 119, 423 | 108, 121, 147 | 184, 256, 176 |
| Redis bystanders' fault p99, ms | 0.87, 0.94, 2.2 | 1.7, 1.3, 3.4 | 3.1, 4.2, 3.2 |
| SQLite bystanders' fault p99, ms | 0.61, 0.67, 4.0 | 1.5, 1.5, 3.7 | 5.5, 8.7, 5.6 |
| Redis bystanders' mean stall, % | 3.0, 3.0, 6.2 | 4.7, 3.7, 7.1 | 10.3, 14.3, 9.7 |
| SQLite bystanders' mean stall, % | 0.42, 0.42, 1.5 | 0.63, 0.61, 1.2 | 2.0, 3.4, 1.8 |
| The daemon's processor time for a page, with etcd's, µs | 192, 198, 337 | 66, 64, 107 | 67, 106, 63 |
| `cpu_seconds` | 150, 147, 86 | 244, 239, 202 | 237, 171, 232 |
| The pool's part of that | 17, 17, 7 | 72, 73, 48 | 69, 39, 68 |
| Bytes written for a dirty byte | 1.73, 1.69, 0.75 | 2.09, 2.12, 1.97 | 2.08, 1.94, 2.08 |
| Grant p99, ms | 2.4, 2.1, 9.4 | 7.9, 6.5, 21 | 5.0, 37, 5.5 |
| The daemon's busiest thread is runnable, % | 71, 67, 70 | 92, 90, 95 | 82, 90, under 93 |
| The machine's processors are idle, % | 75, 75, 75 | 47, 48, 47 | 58, 54, 59 |
| Disk writes, MB/s | 202, 185, 34 | 1,087, 1,187, 404 | 926, 313, 977 |
| Disk reads, MB/s | 0, 0, 0 | 0, 0, 0 | 332, 146, 349 |
| Disk writes a second | 4,706, 4,515, 1,905 | 5,117, 5,538, 2,520 | 3,564, 2,577, 3,645 |
| A disk write's mean time, ms | 0.16, 0.18, 0.33 | 0.69, 0.61, 0.94 | 3.1, 3.2, 3.0 |
| A disk read's mean time, ms | 0.20, 0.12, 0.38 | 0.63, 0.58, 0.86 | 2.3, 2.3, 2.2 |
| Disk flushes a second | 1,192, 1,138, 483 | 985, 1,083, 523 | 476, 359, 480 |
| Disk utilisation, % | 32, 33, 33 | 64, 65, 60 | 75, 72, 74 |
| Requests in its queue | 0.9, 0.9, 0.7 | 3.8, 3.6, 2.6 | 12.5, 9.4, 12.4 |

*Direct* is a copy of the scenario with `nvm_direct = true`, `nvm_read_us = 0` and `nvm_write_us = 0`. It followed each `overload` of c1f9935d, and 0.3.0 did not run it.

The host now does the whole storm in two runs of three, at a third of the processor time for a page. It has no slack: one thread, probably the loop, is runnable nine tenths of the time, and on a slower machine the stall was 47%.
The bystanders pay. Outside the bad spell their fault p99 is 1.3 to 2.5 times as long, beside a storm that is nearly four times as large. More of that storm reaches the pool, which probably explains the bytes written.

## `servers`, `vms` and `overload`

| | 0.3.0 | c1f9935d |
|---|---|---|
| **`servers`:** mean stall, % | 1.41, 1.47, 1.61 | 1.53, 1.59, 1.38 |
| Worst stall, % | 2.48, 2.91, 2.92 | 2.92, 2.94, 2.58 |
| Fault p99, µs | 410, 335, 365 | 460, 473, 410 |
| Swap-out p99.9, ms | 67, 69, 75 | 39, 47, 56 |
| Bytes written for a dirty byte | 0.57, 0.58, 0.53 | 0.56, 0.58, 0.62 |
| `cpu_seconds` | 81.5, 86.6, 86.4 | 82.8, 85.5, 75.1 |
| The pool's part of that | 5.3, 4.6, 4.8 | 8.2, 9.3, 7.2 |
| **`vms`:** mean stall, % | 0.97, 1.15, 2.02 | 0.74, 0.82, 0.72 |
| Worst stall, % | 3.62, 3.67, 8.51 | 1.96, 2.38, 1.68 |
| Fault p99, µs | 299, 387, 668 | 355, 376, 307 |
| Swap-outs, thousands | 75, 80, 67 | 23, 38, 34 |
| Bytes written for a dirty byte | 0.51, 0.55, 0.49 | 0.45, 0.44, 0.44 |
| `cpu_seconds` | 30.8, 34.4, 49.4 | 25.2, 26.9, 24.9 |
| **`overload`:** the longest wait, s | 0.90, 0.57, 0.44 | 0.33, **1.16,** 0.80 |
| The longest swap-out, s | 1.17, 0.78, 0.66 | 0.98, 1.36, 1.82 |
| Mean stall, % | 34.7, 35.4, 36.1 | 33.3, 34.3, 34.0 |
| Flooding guests' mean stall, % | 69.1, 70.5, 71.7 | 66.4, 68.4, 67.8 |
| Worst stall, % | 69.5, 70.8, 72.3 | 66.7, 68.8, 68.1 |
| Bystanders' mean stall, % | 0.33, 0.39, 0.60 | 0.27, 0.27, 0.27 |
| Bytes written for a dirty byte | 1.78, 1.67, 1.56 | 1.91, 1.80, 1.84 |
| `cpu_seconds` | 404, 399, 364 | 324, 289, 305 |
| Disk utilisation, % | 88, 91, 96 | 87, 91, 91 |

The stall of `servers` is level within the runs' spread, though it was 0.12 points higher in both of the first two pairs. Its fault p99 is higher, and its pool nodes take 50 to 100% more processor time. `vms` gains, and makes under half as many swap-outs. No cause was looked for in either.
`overload` misses its second in one run, and its longest swap-outs have grown.

## Is the disk the limit with direct I/O?

`fio` followed each direct run, on files of 1 GiB that had been written before, with `--direct=1 --fdatasync=1 --rw=randwrite`. A demotion's batch is up to 2 MiB, the storm's mean disk write was 260 kB in the two good runs, and a host and its pool are nine writers.

| Writers | Seconds | MB/s | Mean write, ms | Mean sync, ms | Sync p99, ms |
|---|---|---|---|---|---|
| One of 4 KiB | 2 | 27, 13, 16 | 0.08, 0.14, 0.12 | 0.07, 0.17, 0.13 | 0.2, 1.1, 0.6 |
| One of 2 MiB | 3 | 1,969, 1,168, 1,636 | 0.96, 1.6, 1.2 | 0.10, 0.15, 0.13 | 0.2, 0.9, 0.5 |
| Nine of 256 KiB | 3 | 2,369, 780, 1,538 | 0.43, 1.2, 0.64 | 0.57, 1.8, 0.88 | 1.0, 5.9, 2.0 |
| Nine of 2 MiB | 12 | **2,003, 1,108, 1,834** | 5.3, 9.2, 5.9 | 4.1, 7.8, 4.4 | 9.9, 22, 10 |
| Eight of 2 MiB | 5 | 1,995, 1,179, 1,990 | 4.8, 7.8, 4.8 | 3.7, 6.4, 3.6 | 9.4, 17, 8.6 |
| One of 4 KiB, beside those eight | 5 | About 1 or less | 2.1, 5.9, 2.2 | 4.3, 5.4, 3.7 | 9.6, 21, 9.8 |

**Not its rate of writing, though the disk is close.** The storm wrote 46, 28 and 53% of what nine writers of 2 MiB do, or 63, 41 and 72% with its reads. The disk had nothing to do for a quarter of the time.

- **Direct I/O adds reads,** over a third as many bytes as are written. They are probably demotion's, which the page cache otherwise answers. The whole storm would need about 1.2 GB/s of writes and 0.4 of reads (paper), which is 80 to 88% of the bare rate in the good runs.
- **The disk behaves as one queue.** One writer of 2 MiB gets nearly all of its rate, and more writers only wait. A small synced write takes 0.15 to 0.31 ms alone, and 6 to 11 ms beside eight large writers. In the storm, a disk write takes five times as long as with the page cache, and a read 2.2 ms, which fits the bystanders' p99.
- **Guests wait for a vacant frame:** 15, 42 and 13 points of the stall of those with random pages. A host has at most 4,096 evictions in flight, which is 31 ms of the storm, and the median swap-out already takes 20 ms.

So the likeliest cause is that the host's commits, with two syncs in series, queue behind the pool's writes and demotion's reads on the one disk. That is inferred, and no commit was traced. A prototype with a window of 16,384 stalled 25 to 34% on another day, so the window alone is no cure. The busiest thread is nearly a limit too.
To tell these apart, run the direct storm with local room for all of it, and then with the pool on another disk. Spending local room first would take both the pool's writes and the reads out of the storm.

## What was not measured

`fio` mixed no reads with its writes, and its runs were short. A sync of 0.1 ms says little about a real drive. The sampler listed only six threads, and idle workers of io_uring filled that list, so it shows neither what the daemon's writer waits for nor the third direct run's busiest thread.
