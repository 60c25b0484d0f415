# Which page leaves a guest

## The problem

Once runs are prefetched, what is left of the stall is faults that nobody can predict, and only the choice of victim
changes their number. LRU is poor at it twice over: a scan flushes the pages that are used at random, and a loop a
little too large for memory misses on every page.

## What we tried

All figures are from the evaluator's model of one guest at 1.6x: faults as a share of naive's, averaged over 13 cases. The cases
are the six traces with repeats (`redis`, `sqlite`, `compile`, `sort`, `pagerank`, `rotate`), three of them at two speeds, and four programs
recorded for tuning and not kept (a Python graph search, numpy stencils, a Perl word count, xz). The rivals are in 7a33214, as
`--policy heat+clock` and so on, and were removed in 9af273d.

| Victim | No prefetching | With it | Pages read, over naive's | With it, no accessed bits |
|---|---|---|---|---|
| A clock that counts to three | 0.96 | 0.31 | 1.57 | 0.57 |
| S3-FIFO | 0.95 | 0.31 | 1.57 | 0.55 |
| Lowest decayed count of a sample | 1.01 | 0.32 | 1.61 | 0.56 |
| Learnt: best saving over any length of stay (a Gittins index) | **0.78** | 0.28 | 1.04 | |
| **Learnt: saving in the next lap** | 0.81 | **0.26** | **0.98** | **0.36** |
| Optimum | 0.41 | | | |

The first three do not measure how soon their victims return, so region prefetching ran beside them on a fixed guess. That is
part of why they read so much, and the columns with prefetching are somewhat unfair to them.

Each fixed rule wins somewhere and loses to LRU elsewhere: counting gives 0.84 on `redis` and 1.59 on `rotate`. The learnt table was within
2% of the best fixed rule on `redis`, and far ahead on loops.

## Wrong guesses

- We built the Gittins index first, since it is the right answer to a stationary problem, and expected the short-sighted rule to fail
  on loops. It does lose there without prefetching (`pagerank` 0.69 against 0.52). With prefetching, loops cost almost nothing, and
  the short-sighted rule is better at phases, which real programs are made of.
- We counted neighbours that woke together as a scan, even when resident. Removing that rule cut writes by 6% for 4% more faults, and we took the simpler code.
- We thought `redis` had much to give. Its steady part misses 800 times a second at half speed. The best *fixed* set of pages, chosen
  with hindsight, misses 674 times. The optimum's 0.33 is knowledge of chance, which no policy can have.

## Costs

Three bytes a guest page, and 128 visits for each page brought in. Halving the visits raised faults from 0.26 to 0.28.
A guest that has just started gains nothing: the case that plays 3.6 s of `redis` stays at 0.97, and 1.04 without accessed bits.
