# 3054 What a migration still costs

## The problem

The targets are 1.2 times an unpaged guest's time with nothing swapped out, and 2 times with six sixteenths out. Before guests could borrow the machine's memory, the ratios were up to 10 and 5.5.

## Figures

`python3 -m tests.measurements.evacuation_rows --guests 1` migrates a stopped guest at up to 10 Gbit/s, and checks the pages that it has filled. These are seconds, from processes on a quiet machine. The four rows ran side by side, on eight cores each, and the two builds took turns, twice each.

| Guest | Target has memory to lend | Unpaged | Before | After | After, over unpaged |
|---|---|---|---|---|---|
| 8 GiB, 5% full | Yes | 0.75 to 0.82 | 4.85, 5.02 | 0.32, 0.37 | 0.45 |
| 2 GiB, 55% full, nothing out | Yes | 1.01 to 1.12 | 1.57, 1.54 | 0.97, 0.98 | 0.93 |
| 2 GiB, 99% full, 43% out, three tenths of that in the pool | Yes | 1.58 to 1.63 | 3.01, 2.73 | 2.58, 2.60 | 1.6 |
| The same | No | 1.59 to 1.63 | 4.00, 3.77 | 4.19, 4.26 | **2.6** |

The first run was on a fresh machine, where two unpaged rows took 1.59 and 2.77 s. Those are left out of the table.

| Change | Rows that show it alone | Gain |
|---|---|---|
| [Leaving blank pages out](3052-leaving-blank-pages-out-of-a-migration.md) | The first two, which read nothing from the pool | 14 times, and 1.6 times |
| Letting pieces share the 64 pool reads that one could already have | The last two, which have almost no blank pages | A tenth faster, and 8% slower. Two runs cannot tell either from noise |
| Borrowing the machine's memory, which was there already | The last two, against each other | 1.4 to 1.6 times |

We had expected more of the pool reads. With 6% of its cold pages in the pool, a source makes 1,500 round trips in turn for each GiB. But in these rows a piece has about 19 such pages, so only three pieces fit.

Not measured: a guest of 16 GiB, one that runs, several at once, and one that is wholly touched and wholly resident.

## Borrowing for an arrival

We had planned to lend an arriving guest memory, and to evict after it resumes. With the default sharing that needs no code: its limit grows with its arrivals, the whole guest was resident on the target, and its cold pages are first in the queue when the memory is wanted back.

On a target with nothing to lend, every source of memory lost on paper:

| Lender | Why not |
|---|---|
| The DRAM tier | A full tier drops 2,048 pages in a call on the loop, some 20,000 a second. The guest's own evictions are several times faster |
| Other guests | Their pages must be written too, and they are warmer than the newcomer's cold ones |
| The machine's reserve | It is [what keeps a guest from being killed](3050-when-a-process-outruns-the-loans.md) |

So the last row misses its target. It is probably bound by the two workers that one guest's evictions may use: 885 MiB at about 35 µs a page is 4 s on two. Six workers while a guest arrives is a change of one line in `Evictor::choose_loop`. Its runs on a busy machine did not finish, and it was not merged.
