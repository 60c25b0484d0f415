# 3400. The figures of 0.4.0

## The question

The manual mixed three releases. What does the finished build do, and should [filling more loans](2962-filling-more-loans.md) be taken out, as [3140](3140-the-storm-and-the-everyday-after-the-reserve.md) advised?

All is measured on processes, on idle 32-core virtual machines with one virtual disk. Each batch of runs had a fresh machine. No run was dropped, and **no page was wrong, lost or refused.** In brackets is how long the machine's processors waited for real ones, in seconds.
Runs are of 02656905 unless they say otherwise. 0e0a1c92 has the same data path: between them only etcd's client, the status poll, the working set's estimate and a label of the metrics changed. After 02656905, one message did.

## Filling more loans stays

3140 suspected 1b466c82 of making `vms` worse. We built 0e0a1c92 without that commit's code, and ran the two in turn, with fixed limits.

| Mean; worst stall, % | With it | Without it |
|---|---|---|
| `vms` | 3.43; 11.2 (203) | 1.10; 2.8 (34) |
| `vms` | 0.87; 2.3 (63) | 1.06; 3.5 (25) |
| `vms` | 0.79; 1.8 (1) | 0.83; 1.9 (6) |
| `vms-flash` | 1.50; 3.9 (9) | 1.91; 10.1 (3) |

**Our guess was wrong.** It is level or better in the three pairs whose noise allows a comparison, and the worst guest of `vms-flash` stalls less than half as much, as the simulator had said. It costs writes on `vms`, 54 MiB against 39 in the quietest pair, and 2.2% of ping-pong against 0.1. The first pair shows what noise does: pool reads alone rose to 1.9 points.

## The everyday

| | Mean stall, % | Worst guest, % | Written, MiB |
|---|---|---|---|
| `servers` | 1.46 (2), 1.47 (1), 1.49 (1) | 3.7, 2.9, 2.8 | 604 to 608 |
| `servers`, shared limits | 1.27 (2), 1.49 (6) | 2.9, 3.2 | 483, 492 |
| `servers-long`, shared limits | 1.23 (2) | 1.9 | 893, or 1.19 for a dirty byte |
| `vms` | 0.82 (5), and the three above | 1.8 | 56 |
| `vms`, shared limits | 0.82 (3) | 2.2 | 156 |
| `vms-flash`, shared limits | 1.40 (1) | 3.4 | 268 |
| `vms-waking`; with shared limits | 0.55 (2); 0.62 (44) | 1.9; 1.3 | 15; 13 |
| `steady`; at 80f2025 | 1.13 (1); 1.26 (0) | 7.3; 9.8 | 989; 1,378 |
| `servers --guests kvm` | 6.83 (40) at 0e0a1c92, 6.99 (23) | 11.6, 14.0 | 521, 500 |
| The same at 4ea32c21, in turn | 9.16 (341), 6.86 (27) | 15.7, 11.9 | 526, 514 |
| One host of `servers`, bare disk | 2.55 (0), 2.88 (2) | 5.9, 5.7 | 297, 267 |
| Linux, in turn | 2.92 (0), 2.15 (1) | 7.6, 5.9 | |
| The same two with shared limits | 2.22 (0), 2.35 (1); Linux 1.70 (0), 2.12 (0) | 5.5, 5.9; 4.5, 5.8 | 230, 235 |

**`servers` and `vms` stall as they did at 4ea32c21,** and so do KVM guests. The first pair with KVM would give the target's 0.75, but only through its noise. 80f2025 cannot run `servers`, whose settings it lacks.
With `bench-live --linux file --cores idle --turns 8`, Redis lost 49.2% of its throughput against Linux's 46.6, and the JVM 66.1 against 50.1.

## Storms

| | Storming guests' stall, % | Swap-out p99.9, ms | Longest wait, ms |
|---|---|---|---|
| `kestrel` | 29.1 (130), 4.1 (4), 2.03 (1) | 387, 579, 84 | 388, 194, 59 |
| `kestrel`, bare disk; Linux | 16.5 (5); 87.6 (2) | 188 | 217; 315 |
| `kestrel-aged` | 40.3 (17) | 422 | 345 |
| `kestrel-double` | 6.3 (2), 13.1 (54), 7.1 (6) | 150, 282, 137 | 212, 325, 161 |
| `kestrel-full` | 8.4 (1); 52.7 (9) at 0e0a1c92; 41.9 (3) and 16.1 (8) with the probes of [3230](3230-what-a-full-hosts-storm-waits-for.md) | 365, 1,122, 460, 668 | 147, 421, 500, 222 |
| The same, pool in memory | 19.2 (44); 8.7 (1) with those probes | 501, 410 | 214, 186 |
| `surge` | 22.8 (33), 26.6 (1); 48.7 (33) with those probes | 649, 562, 772 | 675, 548, 677 |
| `surge`, bare disk | 28.7 (7) | 750 | 669 |
| `surge`, pool in memory | 4.9 (164) | 290 | 177 |
| `surge` at 80f2025 | 66.3 (0) | 53 | 49 |
| `overload` | 72.6 (24), 71.3 (11) | 3,073, 3,350 | 1,452, 1,865 |

`kestrel-full` ranges from 8 to 53% with one data path on quiet processors, so the disk's speed of the moment decides it. **No storm meets its target in each of three runs.** `surge` had 15% in 3140, with the same data path too. With the pool in memory and quiet processors, it had 0.6% in [2725](2725-pacing-copies-on-a-hosts-link.md), and again with 3230's patch.
The first version stalls more than twice as much in `surge`, but in short waits: it saved 0.8 million pages where this one saved 2.3. The daemon's time for a page was not measured again; 3140 has 27 to 28 µs.

## The rest

`write_rows`, one run of `bench intake` and the migration of 16 GiB ran at 0e0a1c92. The manual has their figures. That migration's first unpaged round, which only makes the machine touch its memory, took 49 s.
`bench fleet --hosts 100 --pool-nodes 2` ran once, but its summary was cut off, so the manual has no figure from it. No run on separate machines was repeated.

`restart_rows --only-replace` finished one of its three reloads before our time limit ended it, so its last check of the disks did not run. The longest waits were 142 ms for a swap disk, 103 for the small guest and 141 for the ten large ones (6).

## Seeds, and two doubts of [3320](3320-the-long-checks-before-0-4-0.md)

Seeds 9,200,001 to 9,210,000 passed at 02656905, and 9,100,001 to 9,106,000 at 0e0a1c92.

`broken_link` ran with both releases at the same time, on four idle cores each. Both passed: 0.3.0 in 81 s, and this one in 90 s, with a tenth more requests and two thirds more pages touched. So the gap of 80% did not return.

The five tests of `tests.kernels.under_kvm` ran on both kernels, each on one idle core. Eight passed. The migration on 6.12 had not ended when it was stopped after 560 s. **The test that kills the daemon failed again on 6.1,** at the second kill, and passed on 6.12.
A copy of it that prints each poll ran twice on 6.1, on busy cores. **The daemon does not hang:** after each of six kills the guest finished its round with every word right. But one `status` took 19 to 75 s on the one emulated processor, and missed its deadlines for etcd as well as for the host. 0.3.0's `status` stayed unhealthy for over 170 s in the same steps. So the test fails on the speed of the emulation. It is unchanged, and still open.
