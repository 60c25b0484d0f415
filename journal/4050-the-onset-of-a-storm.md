# 4050. What guests wait for at the onset of a storm

## The problem

On a host with local room, storming guests stalled about 7%, against a target of 2%. Nearly all of it fell in the first 0.8 s, while the drive was idle. Swap-outs took 84 ms or more at p99.9, against 50.

## Method

All figures are from processes on 22 cores of a shared virtual machine, **one run each.** The drive is the benchmark's steady stand-in, unless a figure says otherwise. No page was wrong, lost or refused.
Most are from the *short storm*: `kestrel` with fixed limits and without the guests that fill its disk. Its storm is the same, and takes only free extents.

The hypervisor stole up to 6.6 cores during a storm, and that alone can multiply the stall. So the figure stands beside each run in which it was read. Where it was possible, variants ran *side by side*: five guests each, in one storm.

A trace timed each batch of evictions: its wait for a worker, the worker's wall and processor time, the commit, and the punch.

## The cause

| The short storm, from 0.25 to 0.6 s | Before | Later in that storm |
|---|---|---|
| A batch waits for a worker, ms | 32 to 53 | 0.1 |
| The worker's time for it, ms; of that, on a processor | 11 to 24; 4 to 6 | 8.5; 8.3 |
| The punch, ms; of that, on a processor | 8 to 19; about 2 | 1.3; 1.2 |
| The commit, ms | 2 to 3 | 2 to 3 |
| Thousands of pages chosen a second | 22 to 49 | 134 |

So the workers were asleep, and not waiting for cores. Their stacks showed where: on the lock of the daemon's address space, in `mmap`, `munmap` and `madvise`.

Before a range of 2 MiB gets its first hole, the daemon must prove that it is not a huge page ([450](450-huge-pages.md)). It did that by mapping the range and counting page faults, once before protecting and once before punching.
Each mapping takes that lock several times, and its removal interrupts every core on which the daemon runs. A storm's first victims lie in every range, so the stall ended when all 1,920 ranges had a hole.
A guest of 16 GiB has 5,000 resident ranges. With victims as scattered as these, it would not have ended after a second (paper).

## What each change gains alone

| Change | Before | After |
|---|---|---|
| **Counts of references prove that a range is small.** The search for pins already reads them. The mapping remains where they prove nothing | 7.45% stall; p99.9 94 ms | 1.47%; 67 ms |
| **They also show a huge page, and that its split has worked** | Three mappings for a split | Hardly any: 3 for the 249 splits of a `kestrel-week`. Its stall was not timed alone |
| **Fresh pages are prefetched at an idle host's price.** Side by side, 4.6 cores stolen | 4.44%; 1,879 faults | 1.79%; 374 |
| **Only the first three workers are kept on the housekeeping cores.** 2.6 and 1.3 cores were stolen | 1.18%; p99.9 69 ms | 0.96%; 30 ms |

With all four, the worst tenth of the short storm stalled 1.6%.

The worse runs: before the first change the real disk gave 10.0 and 16.7%. With only the first and the last change, two runs gave 5.3% and, with 6.1 cores stolen, 22.6%. Those two led to the second and third change.

**The price.** It rises when a guest's scans wait for a worker, and a storm makes them wait. A run's window then grew by a fifth at each fault, where it had tripled. So guests faulted most just when a fault waited longest for a core. A page that was never saved needs no read, which is already why an overloaded host goes on prefetching it.

**The workers.** Background threads stay on four cores until the daemon has been seen to be busy, which takes up to 200 ms ([449](449-housekeeping-cores.md)). Eleven workers and the loop shared those, and the first batches waited 29 ms for a worker.
A job now goes to the first worker that is free, so the later ones work only in bursts, and need no confining. Looking more often was rejected on paper: everyday bursts would then lift the confinement too.

## What lost

| Design | Result |
|---|---|
| [A queue of their own for prefetches](4050-prefetches-in-their-own-queue.patch), which takes turns with evictions | Side by side at the busy price, 3.78% against 4.44. At the idle price and on nine cores, 1.60 and 1.48 with it, and 1.43 and 1.65 without. A guest is 30 ms behind its window, and the queue is seldom that long |
| [A guest that overtakes its prefetches loads the next 64 with its fault](4050-catching-up-with-a-fault.patch) | On six cores it takes a quarter of the faults, and stalls the same: 27.6 and 32.6%, against 28.5 to 33.0. It then waits for frames instead |
| [Batches pass over small gaps during a burst of writes](4050-passing-over-gaps-in-a-burst.patch) | Of the first 20,000 pages of `kestrel-week`, 82% stayed in their batches, against 45% in a run under a cap. But two tests of an aging host fail, and one cleans seven times what it may. Probably that is because batches also pass over the ends of extents. Its one run met a crowded machine, so it has no time |

Wrong guesses: the window of evictions was never the limit, and nor were the drive or the choice of victims. Headroom does grow while guests evict, which takes up to 270,000 pages a second for a moment, but eleven workers that are awake bear that.

## What stands in the way

**`kestrel-week` was not seen to meet its targets here.** It stalled 7.2% with fixed limits and 6.6 cores stolen, and 5.1% under a cap with 4.5 stolen. Its p99.9 was 168 and 282 ms. Both runs came before the filling of gaps left the loop, and before demotion was paced. On a quiet machine, the first change alone gave 1.42% under a cap, with 5.8% in the first tenth and a p99.9 of 112 ms.

1. **The first tens of MiB go into gaps.** A storm is recognised after 32 MiB, and until then the cleaner replaces the gaps that it takes. From 0.15 to 0.3 s only 10 to 35% of the pages stayed in their batches, the loop was 80 to 85% busy, and swap-outs took up to 83 ms.
2. **Under a cap, the storm outlasts the reserve.** The idle guests give up 920 MiB, which do not compress, so it writes 1.4 GiB in place of 0.8. From 2.5 s on, swap-outs waited up to 350 ms for room, and the last two tenths stalled 16 and 12%.
3. **A growing guest faults once in 256 pages,** and that is all of the short storm's 1%. The fault thread takes about 240 µs of such a wait, and the wait is about 500.

**An evicted page costs no less than it did,** and the target of 22 µs is missed. That target is for the synthetic pages of [2930](2930-wake-ups-in-a-storm.md), which were not timed again. With pages of real VMs and victims in runs of 1.2, a profile of the short storm gives:

| Part | µs a page |
|---|---|
| zstd | 24.1 |
| The kernel: punching; installing the new page; reading the victim; its page table; its references; protecting | 4.3; 3.5; 2.4; 1.2; 0.9; 0.8 |
| Encryption | 1.4 |
| The loop | 3.7 |
| Fault threads, mostly the bystanders' | 2.2 |
| The stand-in's own calls, the allocator, wake-ups and the rest | 8.8 |
| All | 53.3 |

Of 32 settings of zstd, those that are a fifth quicker write 4 to 6% more. The loop's profile is flat: wake-ups 0.5 µs, copies 0.3, choosing and ranking 0.3, the allocator 0.2.
Its page faults take 0.1, but 0.5 while cores are stolen. A large array that is read before it is written first gets the kernel's page of zeros, and replacing that interrupts the other cores. That was left, since it is 3% of the loop otherwise.

The profile has too few single faults to show why an install has become 1 µs slower ([3501](3501-what-minor-faults-cost.md)).
