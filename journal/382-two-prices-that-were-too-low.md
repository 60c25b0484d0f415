# 382 Two prices that were too low

Both mistakes were in how a host divides the DRAM tier's memory between the tier and its guests. Both counted the time that a guest waits, and left out the eviction and the write that come with every swap-in.

## `wakers`: the tier kept memory that guests could use better

The busy guests of `hostile/wakers` read at random, and `heat` took 8 to 12% more faults than `naive`. We had suspected the prefetchers, but they fetched under 1% of the pages, and the model showed no difference.
The counts by tier gave the cause. `heat` fills the tier with the pages that compress best, so the tier showed a good gain and lent less of its memory. But a hit there saves only 16 µs against local NVM.

Each hit is now charged 20 µs (`ce781db`). That matters only where the next tier is nearly as quick as DRAM. These are two runs each, in turn, on 8 cores.

| | Faults, thousands | Of those, from DRAM | NVM written, MiB | Stall, % |
|---|---|---|---|---|
| `heat`, no charge | 255, 259 | 122, 127 | 640, 653 | 5.27, 5.08 |
| **`heat`, 20 µs** | 227, 228 | 49, 50 | 545, 548 | 4.61, 4.78 |
| `naive` | 234, 231 | 7, 7 | 620, 619 | 4.85, 4.61 |

`heat` also pays for asking its prefetchers at each miss: 1 µs with warm caches, and 6 µs in `servers`, whose guests mostly sleep. Asking only after every 16 misses, while nothing is being prefetched, would save about 4.5 µs a miss.
It would also lose the short runs, which save 2 to 6% of the same programs' faults. That is a draw on paper, so we did not build it.

## `scanner`: a loop that fits was prefetched without end

The first comparison of the policies on `scanner` had `heat` writing twice the bytes of `naive`. Under `naive` the scanning guest waits for each page, so it is lent the 36 MiB that make its loop fit, and then writes nothing.
Under `heat` a prefetch was taken to cost 5 µs, so the memory went elsewhere. An arrival now counts for at least 30 µs when memory is divided (`e4e4747`). These are single runs.

| | All swap-ins, thousands | NVM written, MiB | Stall, % |
|---|---|---|---|
| `heat`, 5 µs | 825 | 2,924 | 3.13 |
| **`heat`, 30 µs** | 526 | 1,467 | 2.85 |
| `heat`, 60 µs | 515 | 1,439 | 2.91 |
| `naive` | 470 | 1,620 | 6.40 |
