# What an eviction costs the daemon, and what was removed

## The problem

With local room, the daemon took 38 µs of processor time for each page of a storm. The roofline of its primitives is 16, of which zstd takes 7, and the target was 22. At 131,000 pages a second that is five cores against three.
A profile showed why: each victim was read into a cleared buffer, packed into a second, encrypted into a cleared third, and joined into a fourth. With direct I/O the writing thread copied it into a fifth.

**The target is missed.** The daemon now takes 33 to 35 µs where it took 39 to 43. The host does not reach 262,000 pages a second.

## Method

All figures are from processes. The storm is that of `flat-out.toml`, with `resident` at 16 to 32 MiB and `speed = 1`. Half of its pages are `numeric` and half are random, and its victims are neighbours.
The *busy machine* had 32 virtual cores at a load of 80 to 160, and a shared disk. There the variants ran at the same moment, with 6 to 14 guests each. Time for a page rises when guests stall, so only runs in which the variants kept the same rate are compared. Six of nine such comparisons were dropped for that reason. In those the newest variant was 9 to 57% ahead of the oldest. The variant "with all" also has the other changes of its day, which do little in this storm.
The *idle machine* had nothing else to do, but its processors waited for real ones for 161 and 301 s in the two pairs of runs.

## Together

| Idle machine, 30 guests; two runs each | Before (1f3a04e5) | After |
|---|---|---|
| 131,000 pages a second offered: µs a page | 38.9, 42.9 | **33.4, 34.7** |
| Its stall, % | 0.7, 1.5 | 0.7, 1.5 |
| Its bytes written for a dirty byte, one run | 0.730 | 0.728 |
| 262,000 offered: thousands of pages a second | 126, 89 | 183, 98 |
| Its stall, % | 52, 65 | 31, 62 |

"After" also has the tracking by accessed bits, and lacks the last row of the next table. The faster storm ran from second 2 to 6, and probably paid for memory that the virtual machine had never had from its host.

| Busy machine, µs a page | Before | With fewer copies | With all |
|---|---|---|---|
| 25,000 pages a second | 49.1 | 45.8 | 41.8 |
| 32,000 pages a second | 45.9 | 41.8 | 39.0 |
| The loop's part of those two | 6.4, 6.0 | 6.1, 5.9 | 5.7, 5.7 |
| Pages of real VMs, 35,000 a second | 60.6 | | 57.5 |

**Real pages gain only 5%,** since zstd takes about half of their time, and few of them are random. They wrote 0.372 bytes a dirty byte in place of 0.370, in one run.

## Each change

A share is from one profile of each variant, on the busy machine.

| Change | Its own gain |
|---|---|
| Pages are packed into a buffer that the worker keeps, and encrypted from there into aligned memory that the device reads. Contents are kept only while the DRAM tier would take some | 7 and 9% of the daemon. libc and the allocator fall from 16.4 to 9.7% |
| A page that looks random skips zstd | 6.5 to 2.7 µs for such a page alone; 1.9 µs a page in this storm; nothing for real pages |
| One call counts the references of eight pages | 3.9 to 1.8% of the daemon, or 0.7 µs |
| Sealed pages stay in their vector on the loop; the index adds a page in place; VMs are found by hash | 0.2 to 0.4 µs of the loop together. They were not measured apart |
| Long reads do not clear their buffer | That was 1.0% of a demoting daemon. Not measured afterwards |
| A victim's use is not read if it cannot be spared | At most 2% with scattered victims. Not measured afterwards |
| Direct writes go from where their bytes are | The writer's copy falls from 2.2 to 0.5% of the daemon |
| Single records are completed to blocks in aligned memory | That copy falls from 0.5 to 0.1% |

### Which pages look random

Every ninth byte is sampled. Random bytes give 405 pairs of equal ones, give or take 20, and the bound is 480. A page within it still gets a pass of LZ4, because random bytes may repeat. A stride of eight would see only one byte of each word.
Nine of the eleven samples of real pages pack to the same size. `vm-objects` and `vm-shop` grow by 0.2%.

### A batch in several buffers

Joined records that meet the end of an extent are stored one by one. With one buffer for each batch, a batch of 1 MiB would meet that end half of the time. So a batch is cut into buffers of about 264 KiB, and the size of a batch is now free to choose.

## What failed

| Guess | Finding |
|---|---|
| zstd has a cheaper setting at the same size | No. `minMatch` of 6 or 7 saves at most 9%, for up to 6% more bytes. A smaller hash table is slower |
| zstd 1.5.7 is quicker for 4 KiB | No: 19.8 and 20.2 µs for a `numeric` page, against 18.2 and 20.0 with 1.5.4 |
| Level -1 is a fair trade | It takes 25 to 40% less time, and writes 4 to 39% more. LZ4 takes a third of the time, and writes 37 to 53% more. Both raise wear |
| Vectored calls make scattered victims cheap | Linux has none for protecting or punching a memfd. With real pages, all five calls come to 8% of the daemon: the page table 2.1, protecting 0.7, counting 0.9, reading 1.8 and punching 2.8. The fault threads take 42%, since each scattered first touch is a fault of its own |
| Reading seven pages at a time keeps the buffer in the allocator's cache for the thread | Only in part. Allocating it still takes 0.6% of the daemon. Reading into a buffer that the worker keeps would end that |

## What stands in the way

One profile at 32,000 pages a second and 39 µs a page, on the busy machine.

| Part | Share, % | What would lower it |
|---|---|---|
| Compression | 32 | Nothing without more wear. Within zstd, finding matches takes 37%, and building tables for each page about 22% |
| Installing the fresh page | 13 | Nine points are the kernel's allocation and accounting |
| The loop | 14 | Larger batches. No item of it is over a tenth. A batch under 64 KiB is stored record by record, with two copies on the loop |
| Encryption | 6 | A library that uses VAES, which OpenSSL 3.0 does not (paper) |
| The workers' wake-ups | 6 | Larger batches |
| Writing and syncing | 5 | Direct I/O takes 3 |
| Reading the victim | 4 | Half is the copy from cold memory |
| Proving that a whole range is in small pages | 3 | The first of its two proofs is only a hint, and could go |
| The allocator | 4 | |
| Punching; counting; protecting | 2; 2; 1 | |

Compression and the kernel's work on the two pages come to about 20 µs here, so 22 cannot be reached on this machine with zstd.
At 131,000 pages a second the busiest threads ran for half of the time before these changes. So the loop is near its limit at twice that, and larger batches are the next step. They were not built.

## An open question

One run of `kestrel.toml` on the idle machine stalled 72% with these changes, and one without them 50%. Both had pauses of about half a second that seemed to be the disk's, in a storm of 3.75 s. The first also no longer narrowed the window of evictions, and its median swap-out took 69 ms against 23.
A smaller copy of the scenario on the busy machine gave 12% with all of them, and 40% with only the fewer copies, in one run each. Neither pair decides anything.
