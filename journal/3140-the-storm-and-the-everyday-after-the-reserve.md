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
