# 380 The price of a prefetch, and how many are used

## The problem

A page was prefetched if it had an even chance of being used, however busy the host was. On an overloaded machine, [one run](273-heat-against-naive-again.md) had `heat` stalling more than `naive`.
We also did not know how many prefetches were used: the daemon said 65 to 73% on `servers`, and the model said 93%.

## What should stop under load

A prefetch that is used takes less work than the fault that it saves. So stopping all of them would add to the load, and only the doubtful ones should stop.
The prefetchers now take a *price*, the least chance of use at which a page is worth fetching. It is 0.5 on an idle host and rises to 0.9.
Separately, all prefetching of stored pages stops while swap-outs keep waiting for room.

Our first signal was the time that pages took to load. It hardly moved when the cores were short, because the fault thread has real-time priority and serves most loads.
A scan of the page table waits for a worker and then for the loop, so its time does show a lack of cores. The price follows an average of both (`5621a15`).

These are two runs each of `hostile/decoys`, whose runs of pages end as soon as they are noticed, on 8 cores beside 24 processes that never sleep.

| Price under load | Prefetched, thousands | Used | All swap-ins, thousands | Stall, % |
|---|---|---|---|---|
| 0.5, as before | 140, 142 | 75% | 352, 368 | 28.7, 24.9 |
| **Up to 0.9** | 96, 104 | 81% | 328, 338 | 28.7, 26.0 |
| Up to 1, where prefetching stops | 83, 79 | 82% | 341, 309 | 26.9, 30.2 |
| `naive`, one run | | | 307 | 31.8 |

So the price saves work, and its effect on stall is within the noise. We could not repeat the old result either: under the same load `servers-backup` stalled 8.8% with the old `heat` and 11.6% with `naive`.
We did not measure a busy disk.

A higher price on an idle host was also tried. At 0.6 the model wasted half as many prefetches on `servers`, but `compile` and `clang` faulted more often than their pinned rates allow.
Charging 0.6 only to temporal streams gave 1 to 2% more faults.

## Runs of a few hundred pages

A unit test for the price found a waste that none of our traces had shown. With runs of 300 to 900 pages, 190,000 prefetched pages were never used, beside about 300,000 that were.
Lengths were learnt only up to 64, and a stream could be a window and a half ahead when its run ended. Lengths are now learnt up to 4,096, in classes, and pages that are already ahead count against the next window (`62b5c81`).
At least 80% are then used, for runs of any length that the test tries.

## Counting them

The daemon sees a prefetched page being used only if a later miss shows it. The benchmark's guests can see more, since they already ask the kernel which of their pages are present.
A page that was absent, and is back before the guest uses it, was prefetched and used (`70beeb3`). Two first versions counted too many:

- We took a page for prefetched if its use caused no major fault. But recent kernels count a fault that userfaultfd serves as a minor one.
- Pages that were prefetched during the warm-up, and used later, gave 119%.

The count includes [prepaging](../docs/sizing.md#sharing-a-hosts-memory), and leaves out pages that are used only after the run's end.
