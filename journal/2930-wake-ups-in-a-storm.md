# Fewer wake-ups for an evicted page, and what limits a storm

## The problem

After [the copies were removed](2630-the-cost-of-an-eviction.md), an evicted page still cost the daemon 33 to 35 µs, against a target of 22. At 262,000 pages a second with local room, guests stalled 31 to 62%, against a target of 10%.

**The first target is still missed:** a trial build takes 26 to 29 µs. **The second is met only while the disk takes the 790 MB/s** that this storm writes.

## Method

All figures are from processes. The storm is that of `flat-out.toml`: thirty guests write fresh pages in order, half `numeric` and half random. With `speed = 1` that is 134,000 pages a second, and with `speed = 2` and `resident = "32MiB"` it is 262,000. Five or six seconds were measured. The *idle machine* has 32 virtual cores and one virtual disk, and the variants ran in turn. No page was wrong, lost or refused.

## Each change

| Idle machine, 134,000 pages a second, three runs | µs a page | Stall, % | Swap-out median; p99.9, ms |
|---|---|---|---|
| Before (ad88c5e7) | 33.1, 35.3, 35.4 | 0.51, 0.56, 0.61 | 5 to 6; 20 to 22 |
| With cheaper zeros | 29.5, 31.5, 32.4 | 0.49, 0.55, 0.60 | 5 to 6; 17 to 18 |
| And every batch of evictions up to 256 pages | **26.3, 28.2, 29.1** | 0.49, 0.57, 0.58 | 7 to 10; 18 to 24 |

Each wrote 0.72 to 0.73 bytes for a dirty byte.

**Zeros, 3.0 to 3.8 µs.** A growing guest's fresh pages are prefetched. Each batch of 16 was cleared in a new buffer, and then queued its successor, which woke a second worker just as the first became free. Now a batch without stored pages has up to 64, and is copied from the kernel's one page of zeros. A worker loads four batches before it queues again. The three parts were not timed apart. The price of prefetching goes by how long a batch takes, so a long batch counts as several there.

**Longer batches, 3.2 to 3.3 µs.** A batch of evictions wakes two workers and, several times, the loop. The trial raised the limit everywhere. What was kept is narrower, since the same limit also bounds what a guest has in flight under overload: a batch may be a quarter of the guest's headroom, up to 256, within its share of the window. Only a guest with over 256 frames of headroom is affected, and 50 seeds of the simulator kept their fingerprint. A worker is then held for up to 5 ms. Its effect on bystanders was not measured.
The figures above are the trial's; the narrower form was not timed.

Both gains need what this storm has. The first needs first touches in runs, as of a guest that clears or fills its memory in order. With scattered first touches each is a fault of its own, as before. Neither was timed with pages of real VMs.

## The limit at 262,000

| Idle machine, in this order | Pages a second, thousands | Stall, % | Of that, waiting for a frame | Disk, MB/s; busy, % | The loop runs, % |
|---|---|---|---|---|---|
| Cheaper zeros, on a fresh machine | 260 | **1.3** | 0 | 759; 41 | 72 |
| Before, with 33 s of waiting for real processors | 158 | 41.5 | 15.4 | 428; 36 | 67 |
| And batches of 256 | 141 | 45.7 | 42.1 | 423; 75 | 46 |
| Cheaper zeros | 175 | 33.3 | 29.7 | 281; 67 | 71 |
| Before | 243 | 5.0 | 3.6 | 600; 47 | 69 |
| And batches of 256 | 169 | 37.6 | 34.8 | 541; 66 | 51 |
| That, with direct I/O and no added latency | 148 | 43.6 | 39.9 | 319; 80 | 45 |
| Cheaper zeros, under `perf` | 226 | 14.4 | 12.1 | 685; 47 | 68 |

**These runs do not rank the builds.** Where the disk was busy for two thirds of the time or more, it wrote less, and guests waited for frames. Its speed swung by two to three times. All three runs with batches of 256 fell among those, so they do not exclude that long batches cost something here.

I had expected the loop to be the serial limit. It takes 2.7 µs a page with batches of 64, so it would end at about 370,000 (paper). Before that comes the one chain of commits, and so the disk.

## What failed, or was left

| Guess | Finding |
|---|---|
| A call by which a worker queues a job without waking another | I wrote it, and dropped it untimed. It adds a call to the loop's interface, and a few batches in a row remove three quarters of the same wake-ups |
| The first proof that a range is in small pages can go | It was 3.6% of the daemon on a busy machine and 1.0% in a later profile. Without it, each range that khugepaged has collapsed would cost a cancelled batch. Not built |
| Buffers that are kept for reuse | The allocator is 2.2% on the idle machine, and all copies in the C library 2.3%. Not built |
| Variants can be compared side by side on a busy machine | Not at a load of 140: one build gave 45 and 71 µs |

## What stands in the way

One profile on the idle machine, with cheaper zeros and batches of 64, at 31 µs a page:

| Part | Share, % | µs |
|---|---|---|
| The kernel | 42 | 13.0 |
| Of that, switches, signals to other cores, and sections with interrupts off | 17 | 5.3 |
| zstd, and the test for random pages | 34 | 10.7 |
| Encryption | 8 | 2.4 |
| The daemon's own code and the other libraries | 16 | 4.9 |

Longer batches took their 3 µs from the second row, presumably. Compression, encryption and the rest of the kernel's work come to 21 µs, so 22 needs a cheaper compressor, which writes more.
