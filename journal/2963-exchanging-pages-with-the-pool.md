# 2963. Exchanging pages with the pool

## The problem

A miss from the pool costs five local ones. On the quiet machine they were 12% of the misses of `servers` and 0.28 of its 1.37 points, and 15% of those of `vms-flash` and 0.46 of its 1.45 (processes, shared limits, one run each).
A page stayed in the pool until it was changed, unless pages like it were read once in 10 s, which no page of Kestrel's is. [2692](2692-promotion-in-relative-rates.md) saw no gain in dropping that condition, but in a model whose DRAM tier took over half of the misses, on traces that loop.

## Options

All is **simulated**, for one host, with the present bound on ping-pong unless it says otherwise. *Long* is as in [2962](2962-filling-more-loans.md). Each cell has the mean stall in %, thousands of misses from the pool, and the MiB written.
A *sweep* answers each miss from the pool by promoting up to eight other pool pages of that guest, within 3% of the bytes written.

| Promoted, from this many times the host's average rate | `servers`, fixed limits | Long |
|---|---|---|
| As before: 8, and 0.1 a second | 1.242; 5.8; 210 | 1.045; 7.5; 577 |
| **A page that leaves a guest unchanged: 3** | | 1.031; 5.7; 604 |
| The same: 1.5 | 1.237; 5.7; 213 | 1.021; 4.7; 617 |
| And a sweep: 1.5 | 1.216; 4.8; 217 | 1.013; 3.2; 623 |
| And a sweep: 1 | 1.227; 5.0; 220 | 1.000; 2.6; 631 |
| And a sweep that may save up a burst's allowance of ping-pong: 1 | 1.188; 3.3; 222 | 0.999; 2.3; 620 |

## The choice

The second row, which removes a condition. It saves a quarter of the pool's misses in a steady state, which is 1.4% of the stall, for 5% more bytes. On `shifting` it is 1.117 against 1.102. It was not timed on processes.
A threshold near the average would promote pages for nothing where all are alike, so it stays at three.

The sweep would save 2 to 3% more, and **was not built.** It would be the first promotion that reads the pool by itself.
In a one-minute scenario every pool page has left within the last minute, so any return is ping-pong, and 3% of the writes moves too few. Saving up the warm-up's allowance gets round that, but `vms-flash` then showed 6% of ping-pong, which is over the target.
What would help those scenarios is [a better first choice](2961-choosing-pages-in-a-short-burst.md).
