# 478. How few misses are possible

## The problem

Against LRU, `heat` missed 0.75 times as often, and a policy that knows each page's count 0.56. We tried to close that gap with more history, and did not.

## Method

Figures are from the model of `evaluate`, for one guest of each group, with limits 5% higher (10% for whole VMs) in place of loans.
*Once* warms a guest from the first half of its trace and plays the rest, so no loop can be learnt. No held-out scenario was used to choose anything.
The trials' code is in the commit "Try learnt rankings of victims".

## Most misses are random

This is how each remaining miss, once, relates to the four before it, in %.

| | Within 2 pages | Within 64, or near in the log of arrivals, or at a repeated distance | Unrelated |
|---|---|---|---|
| The six server programs | 5 to 19 | 3 to 12 | 72 to 90 |
| The three VMs, at 2x | 6 to 14 | 7 to 19 | 74 to 82 |

And a guest turns its memory over about once in a run at most, so few pages have a history to keep. The 0.56 needs hindsight.

## Rankings that were tried

`servers` and `vms` together, once, in thousands. Cost is misses, plus 0.15 for a prefetch, 0.04 for a minor fault and 0.1 for a write.
A *look* reads the page table without unmapping, which times a first touch and costs the guest nothing.

| Ranking | Misses | Minor faults | Cost |
|---|---|---|---|
| LRFU, as it was | 106.6 | 529 | 150 |
| With four looks for each scan | 108.1 | 467 | 148 |
| And each region's rate of reuse | 115.0 | 468 | 158 |
| Rates learnt for classes of age and frequency, as in LHD, with regions | 133.0 | 440 | 177 |
| The same, leaning heavily on age | 106.7 | 415 | 147 |
| LRFU with looks, the neighbours' age, and three more changes | 100.6 | 519 | 141 |
| A small neural network on 22 features, trained on these very runs with the future known | 102.1 | 401 | 139 |
| A linear model, likewise | 100.4 | 399 | 136 |
| Its six strongest terms, rounded | 102.5 | 385 | 139 |
| Those, unmapping only pages unused for a fifth of a turnover | 112.1 | 283 | 147 |

So training on the answers gains 9%. Elsewhere the six terms missed more than LRFU: 4% in long runs, 7% with scattered pages, 11% on `steady` and 37% on `pingpong`.
A search over their weights left about 3% overall. We had expected regions to help whole VMs most. They hurt there, probably by evicting a paused program's hot pages.
A search over 14 constants of the prefetchers gained 1%.

## What was kept

The linear model's largest weight was against pages among prefetched ones. LRFU had counted nearly every prefetch as a use, so wrong guesses and streams held frames as long as missed pages did.
Now one counts only if few misses have passed since the page's last use. Each cell has misses and minor faults, in thousands.

| | `servers`, once | `vms`, once | `vms` | `vms-flash` | `steady` | `pingpong` |
|---|---|---|---|---|---|---|
| Before | 78.1; 271 | 28.4; 259 | 33.4; 302 | 77.6; 290 | 52.6; 228 | 7.3; 18 |
| That rule alone | 78.5; 263 | 27.6; 236 | 28.4; 268 | 75.3; 281 | 53.8; 223 | 5.9; 13 |
| **And prefetches rank 0.75 turnovers back, and regions need an accuracy of 0.6** | 77.8; 257 | 26.9; 231 | 27.1; 254 | 75.1; 273 | 51.2; 222 | 4.7; 10 |

The accuracy changes only the last two columns. Most of the gain on `vms` goes when the loop does, so expect the second column.

With the whole host in the simulator ([483](483-idle-vms-demotion-and-lenders.md)), and that page's changes too, less is left. These are single runs, after over before.

| | `servers` | The same, shared, 150 µs reads | `vms` | `steady` | `held-out` | `held-out-vms` |
|---|---|---|---|---|---|---|
| Misses | 0.96 | 0.95 | 1.00 | 0.90 | 1.01 | 1.01 |
| Minor faults | 0.90 | 0.90 | 1.03 | 1.01 | 0.93 | 1.02 |
| Stall | 0.96 | 0.93 | 1.00 | 0.93 | 1.00 | 0.98 |
| Bytes written | 0.93 | 0.91 | 0.95 | 1.04 | 0.96 | 0.94 |
