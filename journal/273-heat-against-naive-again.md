# 273 Heat against naive, again

These are runs of `tierswap bench` on real processes at `e22c418`, which is before the last change to [regions](271-three-prefetchers.md#regions). The machine had 8 cores and shared its hardware with others.
Its stall varied by a factor of two between runs of the same command, while its counts varied by a few percent. So trust the counts, and only large ratios of stall. Each cell gives heat's figure and then naive's.

| Scenario | Runs | Stall | Faults, thousands | Of those, from the pool | All swap-ins | NVM written, MiB |
|---|---|---|---|---|---|---|
| `servers` | 2 | 2.4 and 4.0%; 2.7 and 3.1% | 217; 277 | 17; 31 | 323; 305 | 690; 704 |
| `servers-scattered` | 2 | 3.9 and 2.0%; 5.0 and 4.4% | 212; 267 | 14; 28 | 290; 291 | 617; 673 |
| `servers-backup` | 2 | 3.9 and 4.3%; 4.2 and 5.9% | 257; 447 | 18; 43 | 586; 502 | 1,219; 1,272 |
| `steady` | 1 | 2.0%; 4.4% | 131; 330 | 13; 41 | 430; 405 | 1,150; 1,283 |
| `columns` | 1 | 2.3%; 3.8% | 98; 272 | 26; 19 | 355; 298 | 1,306; 1,492 |
| `pingpong` | 1 | 2.2%; 13.2% | 38; 290 | 18; 146 | 419; 292 | 2,504; 2,649 |
| `squeezed` | 1 | 1.8%; 17.3% | 38; 275 | 16; 116 | 418; 277 | 2,716; 2,315 |
| `packed` | 1 | 1.8%; 5.1% | 90; 237 | 5; 15 | 403; 336 | 2,052; 1,903 |
| `burst` | 1 | 36%; 37% | 43; 47 | 2; 8 | 50; 49 | 2,587; 2,616 |

Faults here leave out first touches. No page was wrong, lost or refused. `surge` did not fit that machine's disk.

## Hot pages are found near

In `servers`, at least a fifth of the stored pages are in the pool whatever the policy does. Under heat they take 8% of the faults, and under naive 11%, which is nearly twice as many faults.
The DRAM tier serves few under either policy, because it lends most of its memory to the guests.

## Generated scenarios

`tierswap sim space --seeds 1..100` was run with each policy. Its guests have a pager of their own, so it tests only the ranking. In the geometric mean heat had 0.86 of naive's stall and 0.89 of its wear.
On 96 of them it stayed within 1.1 times naive's stall plus a tenth of a point, and 1.25 times its bytes. Seeds 1 and 74 stalled up to 1.14 times as much, and seeds 16 and 38 wrote up to 1.31 times as much.

## What is missed or not shown

- **0.8 of naive's stall on `servers`, and 0.6 on its scattered variant.** Faults are 0.78 and 0.79 of naive's, and those from the pool about half. The stall is too noisy here to say, and one run of `servers` had heat at 1.3 times naive.
  Four of the six programs miss at random, and no policy that we know of does much for them.
- **80% of prefetches used.** The daemon counts 65% on `servers`, 68% on the scattered variant, 79% on `columns` and 80 to 99% on the rest. It counts a page only once a later miss shows it to have been used, so the last window of each run is never counted.
  The model sees every access, and gives 90 to 94% on `servers` and its scattered variant. We have not measured how much of the difference is real.
- **At most 1.25 times naive's swap-ins.** `pingpong` and `squeezed` are at 1.4 and 1.5. The model gives 1.03 for `pingpong`. Naive's guests stall so much there that they may do less work, but we have not checked that.
- **Memory.** The log of the temporal prefetcher and the scores take 14 bytes for each page of a guest. That alone is 0.9% of the bytes that a guest swaps out at 1.6x, and the aim was 1% with the index.
- **An overloaded host.** With a load average of over 100 on 32 cores, one pair of runs of `servers-backup` had heat at 12.0% and naive at 9.5%. Prefetching does not yet back off when the cores are short.
