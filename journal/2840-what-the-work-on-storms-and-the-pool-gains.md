# What the work on storms and the pool gains

## The question

Since ce7bcd44 a host [spends free extents in a storm](2601-spending-free-extents-in-a-storm.md), [evicts more cheaply](2630-the-cost-of-an-eviction.md) and [sends both copies itself](2721-fan-out-in-place-of-the-relay.md). What do these changes gain together, and which targets are met?

**At 2b2f8578 `surge` got worse, and `servers` and `vms` are level.** The pool does a fifth less work for a page. A later build, 28da9357, stalled more still in `surge`, on noisy processors.

## Method

ce7bcd44 and 2b2f8578 ran in turn, three times each, with the order swapped between pairs and no warm-up run. All is measured on processes, on an idle 32-core virtual machine (AMD EPYC, one virtual disk), as root. Each run was `tierswap bench workloads/NAME.toml --json FILE`. In `surge` a script sampled the host daemon's threads and the disk for 10 s of the storm.
Each cell gives the runs in order. No run was dropped or repeated. **No page was wrong, lost or refused in any run.**

The machine's processors waited for real ones for 12, 6 and 91 s in the pairs of `surge`, and most of the 91 fell on 2b2f8578. They waited for 1 to 7 s in the other pairs. The virtual disk seems to pause for 0.1 to 0.5 s after heavy writing, and one pause can decide a storm's figure.

## `surge`

| | ce7bcd44 | 2b2f8578 |
|---|---|---|
| Storming guests' mean stall, % | 4.4, 24.9, 25.6 | **32.3, 26.4, 36.5** |
| The worst of them, % | 5.1, 26.1, 27.6 | 39.3, 32.1, 40.1 |
| All guests' waits for a frame, points | 2.8, 19.5, 19.5 | 12.7, 16.7, 19.0 |
| Their waits for room on local NVM, points | 0.1, under 0.1, 0.3 | **12.9, 4.1, 7.3** |
| Swap-outs done, thousands | 2,592, 2,317, 2,275 | 2,040, 2,275, 1,863 |
| Swap-out median, ms | 13, 14, 16 | 19, 19, 33 |
| Its p99.9, ms | 376, 487, 516 | 1,155, 613, 631 |
| The longest, ms | 425, 600, 519 | 1,163, 646, 678 |
| The longest wait of a guest, ms | 313, 499, 529 | 901, 559, 542 |
| Bystanders' fault p99, the worse group, ms | 1.0, 0.9, 1.2 | 1.1, 1.0, 2.2 |
| The daemon's processor time for a swap-out, with etcd's, µs | 62, 61, 66 | 64, 63, 76 |
| The pool's, µs | 26, 25, 26 | 20, 19, 21 |
| Bytes written for a dirty byte | 2.09, 2.07, 2.08 | 2.09, 2.10, 2.08 |
| The daemon's busiest thread runs, % | 76, 57, 76 | **100, 64, 84** |
| Disk writes, MB/s | 1,055, 770, 1,014 | 1,000, 719, 801 |

At 2b2f8578 the busiest thread is `bulk`, the host's one thread for uploads, which now encrypts both copies. It probably limits demotion, so that local NVM fills and guests wait for room. A build shortly before 2b2f8578 stalled 44.9% in one run, with 94 s of waiting for processors.

### With two threads for uploads, and paced copies

28da9357 adds a second `bulk` thread, and [paces its copies](2725-pacing-copies-on-a-hosts-link.md). It ran twice on a fresh machine, with no other build beside it. The processors waited for real ones for 325 and 109 s.

| | 28da9357 |
|---|---|
| Storming guests' mean stall, % | **47.7, 47.3** |
| The worst of them, % | 62.4, 65.6 |
| All guests' waits for a frame, points | 6.4, 1.1 |
| Their waits for room on local NVM, points | **28.6, 34.7** |
| Swap-outs done, thousands | 1,418, 1,461 |
| Swap-out p99.9, ms | 398, 376 |
| The longest, ms | 570, 650 |
| Bystanders' fault p99, the worse group, ms | 3.8, 2.5 |
| Each `bulk` thread runs, % | 22, 21 |
| Disk writes, MB/s | 541, 483 |

The threads for uploads are no longer the limit, yet guests wait longer for room, and the disk is half idle. The two runs did the same work under very different noise. That points to the pacing as what holds demotion back, but no run had the second thread without it. That is the run to make next.

### With and without local room

An earlier experiment ran three forms of `surge` in turn on ce7bcd44. *Room* is `host_nvm = "12GiB"`, so nothing is demoted. *Bare* is direct I/O with no added latency.

| | As it is | Room | Room, bare |
|---|---|---|---|
| Storming guests' stall, % | 9, 24, 28 | **0.6, 0.6, 0.6** | 0.7, 2.0, 0.6 |
| Swap-out p99.9, ms | 410, 473, 501 | 27, 24, 27 | 46, 69, 43 |
| Bystanders' fault p99, ms | 1.0 to 1.7 | 0.6 to 0.9 | 1.1 to 3.3 |
| Disk writes, MB/s | 1,155, 609, 1,073 | 390 | 385 |

So the path of an eviction keeps up. What hurts is demotion, which triples the bytes on the one disk that the host and the pool share here.

## `kestrel`, and Linux

These are single runs of builds from before 2b2f8578. The first four ran in this order on one machine, and only the first was on noisy processors.

| | Storming guests' stall, % | The longest wait, ms | Bystanders' stall, % | Their fault p99, ms |
|---|---|---|---|---|
| Before the changes to the host | 49.5 | 446 | 2.7 | 0.55 |
| With the changes for storms | 27.8 | 365 | 2.7 | 0.42 |
| With the cheaper eviction | 72.1 | 556 | 2.1 | 0.61 |
| `--peer linux` | 87.4 | 236 | 13.0 | 1.83 |
| With both, and a warm-up of 50 s in place of 25 | 1.5 | 23 | 1.9 | 0.35 |

The first three each had a pause of 0.4 to 0.6 s in a storm of 3.75 s, so they do not rank the builds. The last is a changed scenario, which lets the disk rest after the fill. It suggests that the pauses are the disk's, but the build differed too, and Linux had no such rest.

## `servers`, `vms` and `overload`

| | ce7bcd44 | 2b2f8578 |
|---|---|---|
| **`servers`:** mean stall, % | 1.44, 1.35, 1.46 | 1.45, 1.37, 1.40 |
| Worst stall, % | 2.9, 2.3, 2.8 | 3.1, 2.8, 2.6 |
| Fault p99, µs | 434, 398, 434 | 434, 410, 422 |
| Bytes written for a dirty byte | 0.62, 0.63, 0.61 | 0.61, 0.63, 0.62 |
| **`vms`:** mean stall, % | 0.81, 0.73, 0.71 | 0.83, 0.77, 0.73 |
| Worst stall, % | 2.1, 1.7, 1.8 | 2.1, 2.0, 1.8 |
| Fault p99, µs | 365, 325, 325 | 376, 355, 345 |
| Swap-out p99.9, ms | 345, 17, 15 | 14, 16, 15 |
| Bytes written for a dirty byte | 0.45, 0.44, 0.45 | 0.44, 0.44, 0.44 |

Both are level within the runs' spread, though `vms` was 0.02 to 0.04 points higher in each pair.
`overload` ran once, on 2b2f8578. Its longest wait was 0.61 s, and its longest swap-out 2.6 s, where [an earlier build](2560-what-the-fixes-after-0-3-0-gain-and-cost.md) had 1.0 to 1.8. Flooding guests stalled 69.9% in the mean and 70.5% at worst, and bystanders 0.3%.

## Where a host's time goes

The figures are µs of processor time for a page, with local room, on a busy machine. The first column times each primitive alone, which is the least that this hardware needs. The second is one profile of a prototype from before ce7bcd44, at 128,000 pages a second. [A later profile](2630-the-cost-of-an-eviction.md) is at a lower rate.

| Step | Alone | In the daemon |
|---|---|---|
| Read the page table, protect the page and count its references | 0.8 | 0.9 |
| Read it and take its checksum | 0.8 | 1.9 |
| Compress it with zstd | 7.0 | 10.7 |
| Encrypt it | 0.8 | 1.7 |
| Write and sync | 1.0 | 1.6 |
| Free it, and install the page that displaced it | 3.4 | 4.8 |
| The index and the daemon's own code | 2 (paper) | 3.4 |
| Allocation, copies and mappings | 0 | 4.8 |
| Wake-ups and locks | 0 | 4.2 |
| In all | **15.8** | **34** |

On the idle machine the cheaper eviction took the total from 39 to 43 µs down to 33 to 35. With demotion, as in `surge`, it is over 60.

## The targets

The figures are of 2b2f8578, unless they say *earlier*.

| | Target | Figure | Met |
|---|---|---|---|
| `surge`: storming guests' stall | 2% | 26 to 37%; 47 to 48% at 28da9357 | No |
| Its swap-out p99.9; its longest | 50 ms; under 1 s | 613 to 1,155 ms; 0.65 to 1.16 s | No |
| Its bystanders' fault p99 | 1 ms | 1.0 to 2.2 ms | No |
| `surge` on the bare disk | 10%, or nine tenths of the disk's rate | Not measured | |
| `kestrel` | 2%, and half of Linux's | Earlier: 28 and 72%, or 1.5% after a rest; Linux 87% | Not shown |
| `kestrel-full` | 10%, no wait of 1 s, nothing refused | Earlier, one run of a prototype: 47% | Not shown |
| 262,000 pages a second, with local room | 10% | Earlier, `flat-out` on noisy processors: 31 and 62% | No |
| The daemon's time for a page | 22 µs | Earlier: 33 to 35 | No |
| `overload`: the longest wait | Under 1 s, and fair | 0.61 s, and fair | In its one run |
| Wear and the stall of `servers` | No worse | Level | Yes |
| `servers` | 0.9% | 1.37 to 1.45% | No |
| `vms` | 0.4% | 0.73 to 0.83% | No |
| `servers` with shared limits | 0.8% | Not measured | |
| `vms-flash` with shared limits | 0.7% | Not measured | |
| One host of `servers` on the bare disk, over Linux | 0.5 | Not measured | |
| `servers --guests kvm`, over 0.3.0 | 0.75 | Not measured | |
| `vms-waking`: bytes with shared limits, over fixed | 1.5, and no more stall | Earlier, one run each: 99 and 116 MiB, at 0.63 and 0.59% | The bytes |

## What was not measured

Time ran out before the rows that say so above, and before `kestrel`, `kestrel-full`, `kestrel-double` and ping-pong on 2b2f8578. No run had the pool on a disk of its own, or a real drive, so none tells the host's limit from this disk's. [Loans of the machine's free memory](2660-borrowing-the-machines-free-memory.md) play no part in these scenarios.
