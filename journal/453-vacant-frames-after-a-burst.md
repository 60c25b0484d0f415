# 453. Vacant frames after a burst, and why Linux gains more from sharing

## The problem

One host of `servers` with direct I/O, at 063d5b6e, in single runs on an idle 32-core AMD VM. Counts are in thousands.

| | Stall, % | Misses | From DRAM; local NVM; the pool | Points of stall in local reads; pool reads |
|---|---|---|---|---|
| Fixed limits | 2.60 | 113 | 47; 59; 7.3 | 0.73; 0.50 |
| Linux | 2.82 | 178, at 190 µs | | |
| Shared limits | 2.81 | 110 | 53; 48; 9.3 | 0.68; 0.68 |
| Linux | 2.26 | 128, at 212 µs | | |
| Shared, with local NVM for every page, as Linux has | 2.08 | 103 | 44; 59; 0 | 0.76; 0 |
| Fixed, through the page cache | 1.65 | 91 | 10; 73; 8.5 | 0.21; 0.30 |

We miss less than Linux. But a miss costs about 100 µs besides its read, and its minor faults 20 more. The pool is the whole gap with shared limits.

## The balancer is not the cause

These are from the simulated host of [483](483-idle-vms-demotion-and-lenders.md), with 150 µs reads. Equal designs differ by about 5% there. The switches are in the commit "Try other constants for sharing, demotion and vacant frames".

| | Stall, % | Misses | Written, MiB |
|---|---|---|---|
| Fixed limits | 2.14 | 124 | 506 |
| Shared | 1.97 | 117 | 557 |
| No protection for lenders | 2.00 | 114 | 497 |
| That, with loans at 1.3 times the loss, no discount for borrowers, and misses of up to 300 µs | 2.13 | 119 | 740 |
| The DRAM tier lends all that it can | 2.00 | 98 | 336 |
| A miss counts for 200 to 300 µs | 1.93 | 100 | 394 |
| Prepaging for more guests | 1.96 | 119 | 609 |

Nothing gains. With fixed limits the DRAM tier, 5% of the memory, already goes to whoever needs it, while Linux's equal share is divided beforehand. So Linux probably gains more from sharing only because it starts further back.
On processes, halving the DRAM tier's gain took stall from 2.27 to 2.31%, and the bytes written from 494 to 326 MiB. That is a lead for wear on flash.

**A wrong guess.** We expected LZ4 for returning pages to fill local NVM. With zstd for all, pool faults and bytes written did not fall, in three pairs of runs on a busy machine.

## What fills the pool

On a busy machine `servers` had a third of the pool faults that it had on an idle one. Its guests warm more slowly there. A guest that writes flat out has an eighth of its frames kept vacant, and when it stops, as many pages too many have left.
Thirty such guests doubled what the pool held, and those pages cannot return, since that would be ping-pong. They were also demoted in haste.

Simulated, with quick warm-ups. Each cell has the stall in %, the faults from the pool, and the MiB written after the warm-up and in it.

| | `servers` | `vms` |
|---|---|---|
| Before | 1.12; 6,400; 285; 1,047 | 0.67; 4,400; 70; 3,200 |
| Bursts are forgotten in 3 s, not 10 | 1.07; 5,300; 309; 972 | |
| The bound: a burst counts for at most 256 frames | 0.99; 3,000; 319; 887 | 0.58; 2,400; 99; 3,067 |
| No haste at any rate, and the coldest 15% | 1.00; 3,100; 287; 1,031 | 0.54; 1,600; 118; 3,255 |
| Both | 0.93; 1,700; 317; 900 | 0.53; 1,700; 129; 3,115 |

With the bound alone, `steady` stalled 4% less, `servers-backup` 8% less and `pingpong` 2% more.

On processes, on the idle VM, in single runs. `servers` had one host, and it and `vms` were cut to 15 measured seconds. The VM waited for its own host during `vms` and the first `surge`.

| | `servers`: stall; pool faults; MiB demoted | `vms` | `surge`: storming guests' stall | `flat-out`: swap-outs |
|---|---|---|---|---|
| Before | 1.26; 3,800; 141 | | | 1,162,000 |
| The bound | 1.17; 2,200; 100 | 1.36; 3,600; 586 | 24.5% | 872,000 |
| Both | 1.15; 1,100; 93 | 1.10; 1,800; 481 | 49% | |

## The choice

Nothing is kept. The bound is the commit "Try keeping few frames vacant after a small guest's burst". It rose to 1/256 of the resident limit, and to what 5,000 faults a second need.

An independent review refused it. Its gain of 7% rests on one pair of runs, and a guest of Kestrel's size does not get it, since its vacant frames were always few. Small guests that run flat out lose a quarter of their rate.
Writes after the warm-up rise by 12 to 41%, although their total falls. And `surge` was not run without it on that machine.

So about two fifths of the pool faults of `servers` come from its guests' small size.

Demoting without haste would halve the pool's faults again, but a real storm then stalls twice as much. The next thing to try is haste only once a burst has lasted some seconds.
