# 3140. The storm and the everyday, after the reserve

## The question

Since ad88c5e7, [the pacer was mended](2725-pacing-copies-on-a-hosts-link.md), a host [keeps a reserve of free extents](2900-a-reserve-of-free-extents.md), [evicts in longer batches](2930-wake-ups-in-a-storm.md), and [fills more loans](2962-filling-more-loans.md). Each was measured by itself, some only in simulation. What does the merged build do?

All is measured on processes, at 3e601201, on an idle 32-core virtual machine with one virtual disk. Each row is one run of an unchanged scenario, and no run was dropped. *Waited* is how long the machine's processors waited for real ones. **No page was wrong, lost or refused.**

## Storms

| | Storming guests' stall, % | Swap-out p99.9; longest, ms | Longest wait, ms | Bystanders' fault p99, ms | Bytes for a dirty byte | The main cause, in points of all guests' stall | Waited, s |
|---|---|---|---|---|---|---|---|
| `kestrel` | 2.5 to 3.0 | 92; 103 | 65 | 0.3 | 0.74 | First touches, 1.6 | 5 |
| `kestrel`, bare disk | 18 to 24 | 539; 539 | 384 | 4.7 | 0.57 | Frames, 12 | 3 |
| `kestrel-aged` | 21 to 26 | 307; 307 | 319 | 0.5 | 0.98 | Frames, 13, and room, 4 | 0 |
| `kestrel-full` | 50 to 56 | 1,540; 1,558 | 605 | 0.4 | 1.85 | The outage, 32 | 2 |
| `surge` | 14 to 15 | 611; 611 | 565 | 1.1 | 2.08 | Frames, 8, and room, 3 | 2 |
| `surge`, bare disk | 23 | 750; 837 | 615 | 10.9 | 2.11 | Frames, 11, and room, 7 | 1 |
| `overload` | 70 | 3,073; 3,779 | **1,650** | 1.0 | 1.76 | Frames, 22, and room, 13 | 9 |

`kestrel` ran twice more, and stalled 6.0 to 6.7% and 23 to 29%. The processors waited for about 39 s in each, and each had swap-outs of half a second. Its storm lasts under 4 s, so one slow moment of the disk decides it.
`overload`'s longest wait is no regression. In turn, ad88c5e7 had 1.89 s and this build 1.39, and then ad88c5e7 without its pacer 2.29 and this build 0.51. The last three waited for 129 to 380 s. So the 0.61 s of [2840](2840-what-the-work-on-storms-and-the-pool-gains.md) was a good run, and the target of 1 s is not met.

The ranges are of the scenario's groups of guests. A wait for a frame is a wait for the host's drive.
In `surge` on the bare disk, the disk was 90% busy with 473 MB/s of writes and 185 of reads. `kestrel-full` is another matter: guests wait for the pool, since there is no local room, and that wait is put down to the lost node. It has not been traced.

With local room, the daemon took 28.3 and 26.8 µs a page, against 34.8 and 34.4 at ad88c5e7 in turn. At 262,000 pages a second guests stalled 35%, nearly all of it for frames, while the disk took 513 MB/s. These three runs are of the branch that brought the longer batches.

## The everyday

| | Mean; worst stall, % | Reads from the pool, points | Written, MiB | Waited, s |
|---|---|---|---|---|
| `servers` | 1.52; 3.1 | 0.27 | 597 | 22 |
| `vms` | 1.01; 2.2 | 0.34 | 84 | 63 |
| `vms` at ad88c5e7, the next run | 0.77; 1.7 | 0.20 | 59 | 13 |
| `vms`, shared limits; 0.82% at ad88c5e7 | 0.77; 1.9 | 0.22 | 99 | 19 |
| `vms-flash`, shared limits; 1.45% at ad88c5e7 | 1.33; 3.4 | 0.44 | 269 | 5 |

The second and third rows looked like a loss, on unequal noise. So both builds then ran at the same moment, on 16 cores each, and the halves changed sides between runs.

| Mean stall, %, and its points from the pool | ad88c5e7 | 3e601201 | Waited, s |
|---|---|---|---|
| `vms` | 1.23; 0.39 | 1.52; 0.61 | 49 |
| `vms` again | 1.14; 0.39 | 1.22; 0.49 | 58 |
| `vms`, shared limits | 0.84; 0.27 | 0.86; 0.28 | 2 |
| One host of `servers` | 1.46; 0.26 | 1.44; 0.26 | 1 |

**The gains that the simulator gave for filling more loans do not show on processes.** It had `vms` a fifth better with either kind of limit. Shared limits are level, and fixed ones were worse in all three comparisons, mostly through reads from the pool. Those three were noisy, but the noise was the same for both builds in two of them. `servers` wrote 0.70 bytes for a dirty byte, against 0.62.
Three changes of placement went in together ([2960](2960-the-rank-of-a-prepaged-page.md), [2962](2962-filling-more-loans.md) and [2963](2963-exchanging-pages-with-the-pool.md)), and none was timed alone. The prepaging of the DRAM tier's loans in 2962 is the suspect, since it is what fixed limits gained. Time the build without it, and take it out unless it wins.

## What stands in the way

| Of | The measurement that shows it |
|---|---|
| A storm's 2% | The one disk: `surge` stalls 0.6% without the pool's writes on it, and 8 to 15% with them |
| `kestrel-full`'s 10% | Waits for the pool after a node is killed, 32 points of 36. Not traced |
| `servers`' 0.9% and `vms`' 0.4% | Reads from the pool are the largest cause, 0.2 to 0.3 points. [Choosing the pool's pages in a burst](2961-choosing-pages-in-a-short-burst.md) removes two fifths of them, but makes storms wait |
| Half of Linux's stall | With free reads the stall would still be 1.13%, which is over half ([2964](2964-against-linux-on-the-bare-disk.md)) |

A reload with thirty guests was tried on this machine too, and its script failed to add them, so the 300 ms are not shown.
