# 4250. What the drive is given at once

## The problem

With direct I/O, which `setup` turns on, bystanders' faults had a p99 of 2 to 15 ms in a storm, against a target of 1 ms. [2723](2723-reads-beside-long-transfers.md) had said that long reads go in pieces. Only a pool node's gathered reads did. The movers read 2 MiB in one call on four threads, and a single long write was not split either.

All figures here are from processes on a shared machine, whose disk is virtual (virtio, ext4, mq-deadline) and was used by others meanwhile.

## What a fault waited for

One run of `kestrel-gaps --bare-disk` before any change. Two thirds of the worst bystanders' stall was reading local NVM. The block layer's tracepoints, over 4.5 s of the storm, with some events lost:

| A fault's read took | Reads | In the kernel's queue, ms | In the device, ms |
|---|---|---|---|
| Under 0.3 ms | 1,789 | 0.01 | 0.10 |
| 0.3 to 1 ms | 661 | 0.15 | 0.44 |
| 1 to 2 ms | 218 | 0.63 | 0.78 |
| 2 to 4 ms | 123 | 1.50 | 1.15 |
| More | 51 | 4.09 | 1.03 |

The driver sent 2,924 requests back for lack of room. That bears out the guess of 2723. This device has no indirect descriptors, so each scattered page of a request takes a slot of its ring, and one request of 1 MiB can fill it.

## Three changes

1. **Pieces.** Every blocking read takes one path, in pieces of 128 KiB, and a long write is split too. A gathered read loses its second copy.
2. **A shorter queue of writes.** The writer filled its queue to 64 requests or 1 MiB whenever half had ended. Now whichever write ends makes room for the next, and the bounds are the old low mark: 32 requests or 512 KiB, in pieces of 128 KiB.
3. **Extents are read in place,** into the huge-page buffers of [2722](2722-from-the-socket-to-the-disk.md). There is no copy and no page fault, and a piece takes one slot where it took 32. Buffers that stay unused for 1 to 2 s go back to the kernel, on pool nodes too.

A small program used the product's `NvmFile`. It commits 2 MiB in pieces of 12 KiB, with two log copies, a seal and both syncs. It reads extents, eight at a time, and a thread reads 2 KB as a fault does. The cases took turns in 15 rounds of 30 to 100 ms, since the disk's speed changes from second to second. It took 1,008 MB/s of long commits alone at that time. Each row adds one change to the row above.

| At a storm's rates: 157 MB/s of commits, 560 of reads | A commit, p50, ms | A fault's read: p90; p99, ms | Cores |
|---|---|---|---|
| Before | 5.1 | 1.61; 5.19 | 0.40 |
| 1. Pieces | 5.0 | 1.02; 1.40 | 0.49 |
| 2. The shorter queue | 5.3 | 0.66; 1.33 | 0.47 |
| 3. In place | 4.4 | 0.41; **0.83** | 0.34 |
| Not chosen: 16 requests or 256 KiB | 5.1 | 0.32; 0.69 | 0.34 |

| Both as fast as they can | Commits, MB/s | Reads, MB/s | A fault's read: p90; p99, ms |
|---|---|---|---|
| Before | 37 | 1,425 | 8.2; 12.6 |
| 1. Pieces | 253 | 732 | 1.27; 1.61 |
| 2. The shorter queue | 244 | 772 | 1.24; 1.55 |
| 3. In place | **389** | 1,270 | 0.59; **0.95** |
| Not chosen: 16 requests or 256 KiB | 322 | 1,414 | 0.45; 0.81 |

| The writer alone: MB/s; a fault's p99, ms | Pieces of 12 KiB | Long runs |
|---|---|---|
| 64 or 1 MiB, refilled at half | 577; 1.33 | 1,008; 1.16 |
| 32 or 512 KiB, refilled at half | 485; 0.85 | 903; 0.76 |
| **32 or 512 KiB, refilled at once** | 509; 0.78 | 916; 0.69 |
| 16 or 256 KiB, refilled at once | 432; 0.72 | 801; 0.51 |

In an earlier run, with each case in one stretch, "before" had 29 MB/s and 13 ms flat out, and 2.7 ms at a storm's rates. In another the disk was busy with others' work, and every case with readers had a p99 of 5 to 11 ms.

## What it costs

- **The shorter queue costs a writer that is alone 9 to 12% of its rate** on this disk. Without it, the writer alone keeps a fault's p99 above 1 ms. A pool node's intake was not measured. A network disk that takes a millisecond now gets about 500 MB/s from one node, where it got 1,000 (paper).
- Pieces alone halved the readers' top rate, and capped the cleaner at 600 to 750 MB/s on the steady drive. Reading in place gave most of that back in the small program.
- Recovery's reads of the log, and a pool node's long reads, still take one copy. They return strings, which start on no page.

## In `kestrel-gaps`

One run each, unless marked. The bystanders' p99 is by group, and counts minor faults, as the report does.

| Drive | Build | Bystanders' p99, ms |
|---|---|---|
| Steady | Before (disturbed by a trace of the scheduler) | 1.9 to 2.9 |
| Steady, on a quiet machine, with `--limits capped` | 0.4.0, three runs | 2.2 to 2.3 |
| Steady | 1 | 0.47 to 0.56 |
| Steady | 1, with 256 KiB of writes and reads of 64 KiB | 0.42 to 0.51 |
| Steady | 1 to 3 | 0.60 to 0.70 |
| Real, with the pool on it | Before | 1.9 to 2.5 |
| Real, with the pool in memory; the writer got 184 MB/s | 1 | 1.4 to 1.9 |
| The same; 141 MB/s | 1, with 256 KiB of writes and reads of 64 KiB | 0.74 to 0.90 |
| The same; 160 to 300 MB/s | Four sets of bounds for writes, in turn every 200 ms | 1.8 to 3.6, whichever it was |
| Real, with the pool on it, beside builds and a load of 70; 249 MB/s | 1 to 3 | 4.3 |

In the three with the pool in memory, the disk was so slow that the ageing ran on into the storm. **So the target is not shown for a storm on the real disk,** only in the small program.

## What the writer spends beside the device

Little, so nothing was changed for it. On the steady drive it was in writes for 22 to 25% of the storm, and in syncs for 2 to 3%. Only 1% of its bytes were copied into aligned buffers. A commit's 130 to 400 pieces already went through io_uring, many to a call. On the real disk a small request costs 20 µs or more whatever the queue's depth, so only fewer pieces would help.

## Wrong guesses and options

| Option | Result |
|---|---|
| A huge page for the buffer that a piece is copied from | No gain in one run: a p99 of 1.5 ms against 1.4. I so took huge pages to be of no use, and the copy to be cheap. But the movers' strings were fresh memory, and with its page faults the copy took 22% of a core in a storm |
| Pieces of 32, 64 or 256 KiB for reads | A p99 of 1.3, 1.4 and 1.5 ms against 1.5, since the writer's queue decided it. Flat out, 64 KiB read 522 MB/s and 128 KiB 839 |
| Commits from huge pages | 1,232 MB/s against 920, and a p99 of 0.48 ms against 0.80, in one run. Not built: batches are small and many, and the gain is that of this device's ring |
| A bound that follows the drive's latency | Not built. It would give a network disk its rate back, but it is a feedback loop, and no such disk was at hand to try it on |

What is left above 1 ms on the steady drive is [the wait for a core](4251-a-guest-behind-a-worker.md).
