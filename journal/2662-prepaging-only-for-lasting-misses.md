# 2662 Prepaging only for lasting misses

## The problem

On `vms-waking`, shared limits wrote 3.5 to 8 times the bytes of fixed ones, and five prepaged pages in six went unused (processes, noisy machine). Resting guests lent their working sets, and fetched them back at each waking. The aim was 1.5 times, with no more stall.

Figures are **simulated** unless they say otherwise: one host in lock step, with the product's victims, prefetchers, meter and balancer, fixed prices and no queues. Each is mean stall in %, and MiB written.

## What we tried

| | `vms-waking` | `shifting` | `vms-flash` |
|---|---|---|---|
| Fixed limits | 0.88; 260 | 1.50; 301 | 1.49; 235 |
| Shared, before | 1.43; 1,572 | 1.22; 630 | 1.02; 666 |
| No prepaging | 1.04; 529 | 1.50; 303 | 1.25; 309 |
| Ten times the least gain for prepaging | 1.19; 736 | 1.46; 363 | 1.15; 423 |
| A prepaged page keeps its old rank | 1.42; 1,631 | 1.17; 584 | 0.99; 660 |
| The pace follows the share of memory missed in the last 4 s | 1.30; 756 | 1.23; 560 | 0.96; 331 |

The next rows share a base: the old rank, recall at 8% of harm, and the DRAM tier valued at a tenth.

| | `vms-waking` | `shifting` | `vms-flash` |
|---|---|---|---|
| The base | 1.29; 1,267 | 1.18; 581 | 0.82; 381 |
| A lender's misses stay harm for 3 s after it has its frames back | 1.19; 1,187 | 1.22; 607 | 0.83; 389 |
| Each page that it fetches back is 30 µs of harm | 1.16; 1,069 | 1.23; 607 | 0.82; 331 |
| Guests are judged by twice their gain over 30 s, if that is more | 0.99; 415 | 1.58; 408 | 1.04; 127 |
| Of resting guests, the one that holds most lends first | 1.11; 1,006 | 1.18; 557 | 0.92; 232 |
| Lending is four times as slow | 1.09; 941 | 1.16; 568 | 0.95; 276 |
| Only the DRAM tier lends | 0.89; 651 | 1.23; 514 | 1.39; 443 |

**We had meant to stop prepaging where the pages go unused, and that does not tell the cases apart.** About 30% are used on `vms-waking`, 35% on `vms-flash` and 40% on `shifting`. But on `vms-waking` the pages that are used are those that lending had just evicted. The gain of a frame does not tell them apart either, since it is high at every waking.

What differs is how much of its memory a guest misses, and for how long. A waking guest misses under 2% of it in its whole turn.

## The choice

A guest gets 16 pages for each miss once it has missed 0.4% of its memory a second, averaged over 15 s. Below that the pace falls with the fourth power. Harm lasts 3 s, and the DRAM tier is [valued at a fifth](2663-the-dram-tiers-share.md). Recall begins at 4% of harm, not 2%. At 8%, `vms-flash` had 0.76%, but the test of a waking lender failed, and we kept the test.

| Shared limits | Before | After | Largest loss of a guest, in points |
|---|---|---|---|
| `vms-waking` | 1.43; 1,572 | 1.22; 678 | 1.66 to 1.19 |
| `vms-flash` | 1.02; 666 | 0.79; 281 | 0.53 to 0.42 |
| `vms` | 0.57; 217 | 0.56; 150 | 0.47 to 0.34 |
| `servers` | 1.19; 204 | 1.18; 194 | 0.38 to 0.39 |
| `shifting` | 1.22; 630 | 1.26; 605 | 0.47 to 0.48 |

The worst guest of `vms` goes from 1.0 to 1.3%. These were not tuned on, and ran with recall at 8%: `unseen` went from 0.35 to 0.32%, `steady` from 0.38 to 0.32, `wakers` from 6.2 to 5.4 and `seesaw` from 9.2 to 8.8, and `greedy` stayed at 0.56. None of their guests lost over 0.34 points.

## On processes

`vms-waking` on an otherwise idle machine of 32 cores, whose host was a little noisy. There was one run of each, so the worst guest says little.

| | Mean stall | Worst guest | Swap-outs | MiB written | The daemons' processor time |
|---|---|---|---|---|---|
| Fixed limits, before | 0.59% | 1.3% | 51,000 | 116 | 30 s |
| Shared, before | 0.59% | 1.7% | 263,000 | 679 | 59 s |
| Shared, after | 0.63% | 2.6% | 61,000 | 99 | 33 s |

So the wear falls far more than the simulation said, to that of fixed limits. Those were not run again there, and the DRAM tier's new value may lower their writes too. On a third of the scenario, run side by side on a busy machine after the change, fixed limits wrote under 1 MiB and shared ones 47, with 0.40 and 0.48% of stall. The other scenarios were not timed on processes.

## What is left

**Only the wear is mended.** Sharing still gains nothing on `vms-waking`, and some lenders lose over half a point, both in the simulation and in that one run. Simulated, `vms-flash` is above 0.7%, and `servers` far above 0.8%. A guest's first loan is made before anything shows that it will wake, and a run has under three turns for each. Only judging guests by their lasting gain ends the churn, and that makes `shifting` worse than fixed limits.

Keeping a prepaged page's old rank gains up to 7% more, on `vms`, and was not built.

At Kestrel's size and load, no guest misses fast enough to be prepaged, before this change or after it (paper).
