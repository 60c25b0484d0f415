# What a wait is made of

## The problem

One build of `steady` stalled anywhere from 0.6% to 2.9%, with the same 210,000 waits. So the length of a wait had to be explained, and runs taken one after
another could not resolve anything under a fifth. Two throwaway tools did:

- Guests and the daemon each logged times for every fault, and we joined the logs.
- A variant was switched on and off every 250 ms **within one run**, and the waits were split by phase. That resolves 3%.

At 5668b33, with polling forced on, on an idle 32-core machine; the mean, and the median in brackets, in µs:

| From | Share of the stall | Until the daemon sees it | Fetching | Installing | Until the guest runs | All |
|---|---|---|---|---|---|---|
| DRAM | 34% | 38 (10) | 11 (7) | 18 (15) | 65 (24) | 131 (72) |
| Local NVM | 26% | 43 (12) | 42 (28) | 18 (16) | 72 (26) | 176 (106) |
| The pool | 32% | 45 (12) | 427 (302) | 20 (17) | 80 (28) | 572 (399) |

Two thirds of the stall was in waits of over 200 µs. Each column has its own cause.

## Until the daemon sees it

A fault waited behind the cleaner and its commits, whose steps each held the loop for hundreds of microseconds. They now go in slices of about 5 µs (d8279f4), and the
disk's part has left the loop ([110](110-commits-beside-faults.md)). On a like machine the mean went from 38 to 22, and what remains is flat.

On 8 cores the loop also slept 3,100 times a second with half of the machine idle. It judged spare cores by the count of runnable threads, which we believe includes
many that have just gone to sleep. It now goes by idle time. Switched within a run, polling took the mean wait from 104 to 75 µs on one machine, and from 162 to 133 on another.

## Installing, and until the guest runs

Of the 13 µs that an install took, 4 were the copy. The rest was the interrupt that wakes the guest's core, which then needs 14 more to run.

| Switched within a run | Mean wait from DRAM, off and on | |
|---|---|---|
| Wake the guest just before the copy | 56, 52; 58, 54 | |
| **Wake it before the page is unpacked** (9861849) | 49, 44; 76, 72; 72, 65 | The median falls by 8 µs. A guest that is too quick only faults again |
| For local NVM, wake it as soon as the read has started | 185, 186 (local) | Nothing. Not committed |

The tail of the last column is the kernel's. Tracing the scheduler showed that **more than half of the wake-ups put the guest behind a running thread, with 26 of 32 cores idle.** These
virtual machines' kernels pack work onto few cores. Half of that waiting is behind other guests, which is not ours to change. For our own threads:

| Switched within a run | Mean wait from DRAM and NVM, off and on | |
|---|---|---|
| **The polling loop yields when it has nothing to do** | 76, 70; 150, 135; 154, 140; with cores to spare 62, 62 | Kept |
| The worker has a longer time slice, or a lower weight | 135, 136 | Nothing |
| The worker runs only when nobody else wants its core | 135, 123; 135, 122 | See below |
| Pool nodes poll | 418, 382 (the pool) | A core for each, for about 1% of the stall. Not committed |

The third looked like a clear gain, and we built it (f6d1bff). Whole runs then showed what the switching had hidden, since a shortage of frames outlasts a phase: waiting for frames went from
3 or 4% of the stall to between 6 and 9%, and once a fault in `burst` waited 241 ms. It was removed in bb5fb1a.

## Waits that need not happen

Fetching from the pool is the subject of [122](122-packing-harder.md).

A guest's headroom now remembers its largest burst for 10 s, not 3. With wider windows besides, that halved the waiting for frames; the wider windows alone did nothing. Letting a guest that is
nearly out of frames hurry the next commit cut that waiting by about a seventh in seven switched runs. That is 3% of `unseen`'s stall, for a new path through five layers, and was not committed.

Under a flood the mover judges fewer extents, and VMs that never read skip the DRAM tier (4cfddfe). A profile had given those 9% of the loop, but six runs of `burst` could not tell the difference.

We also tried bringing in the untouched neighbours of every first touch (9de0697, removed in 5b5b6df). On the model, with 64 on each side, it saved a fifth to a third of the first touches and 8% of
`unseen`'s stall. In `steady` it pushed out as many pages as it saved faults.

## What it all came to

In turn with 5668b33 on four busy 8-core machines, this round's build stalled 0.85 and 1.05% against 1.49; 3.68 against 7.32 and 4.47; 1.63 against 4.63 and 2.95; and 2.20 and 0.85 against 1.52.
That is about 0.6 times. On the machine that packs its threads it went from about 1.5% to 1.1%: the wake-up is now the largest part of a wait there, and we found nothing more to do about it.
