# 2720. A true benchmark of intake

## The problem

`bench intake` reported a read p99 of 0.24 ms beside full intake. It read one cached block, where a block device forces direct I/O. Its nodes had extents of 16 KiB, where a real one has 128, and its senders asked for no permits. It gave no cost for a byte, so on a machine whose disk is the limit it said nothing about a faster disk.

## What it does now

- The nodes use direct I/O, and have the extents of a disk of 6 TiB. Segments are of 2 MiB.
- Each sender takes the place of a stopped host, and uses that host's journal, `PoolLinks` and `PermitRequester`. So it runs the shipped protocol, and its processor time is that of a host's side.
- Another reads records at random offsets from both holders, checks them, and asks for a grant every 5 ms.
- It reports the processor time for a stored byte, and the same for the busiest thread of each kind. The inverse of that is the rate at which the thread would cap its node.
- It then overwrites the same files with no node in the way, twice.

## Why the bare disk has two rows

"Twice the bare disk's p99 under the same writes" is an empty target if those writes are careless. On processes, noisy machine, four writers:

| The bare disk, in writes of | MB/s | Read p50 | Read p99 |
|---|---|---|---|
| 16 MiB | 2,568 | 18.8 ms | 25.9 ms |
| 256 KiB | 2,131 | 0.31 ms | 0.84 ms |

Intake is compared with the better rate, and reads with the better p99.

## What it still gets wrong

All nodes share one disk, so a read waits behind the writes of all of them. The nodes' processor time includes their idle work and the fixed cost of each commit, so a run on a busy disk overstates the cost of a byte. At first it included the probe's reads too, about 0.2 of a core on each node. The probe now runs only in the first half, and the cost is counted in the second.

The first version formatted the nodes' disks itself to get large extents. A setting in the cluster's plan replaced that.
