# 381 An adaptive half-life

## The problem

[LRFU](270-victims-by-lrfu.md) had a fixed half-life of one turnover. We wanted a longer one for the live Redis and JVM, whose popular keys stay popular. Before changing it, we wrote the opposite workloads:
a window that slides over scattered pages, and a working set that is drawn anew now and then. Nothing in them can be prefetched.
On those, `heat` already faulted 1.17 and 1.14 times as often as `naive`, which would break its bound of 1.1. `hostile/drift` had hidden this, because its pages are in order and prefetching covers the loss.

## What we tried

These are the model's faults against `naive`'s, at 1.6x. The third column is the worst of six such moving workloads.
The last is the mean of the six server programs, each played once, and there a prefetch counts as 0.15 of a fault and a minor fault as 0.04.

| Victims by | Keys by Zipf's law, as in the live Redis | A moving working set | Server programs |
|---|---|---|---|
| A half-life of 0.5, as in `naive` | 1.00 | 1.00 | 0.884 |
| 0.7 | 0.97 | 1.08 | 0.871 |
| 1, as before | 0.95 | 1.17 | 0.865 |
| 2 | 0.91 | 1.28 | 0.870 |
| 1, with a score of at most two uses | 1.00 | 1.06 | 0.872 |
| Adapted by how soon victims with one use, and with several, come back | 0.90 | 1.16 | 0.879 |
| **Adapted by wins and losses against LRU** (`1d9377e`) | 0.91 | 1.06 | 0.859 |

No fixed value is good in both of the first two columns. The first adaptive rule follows the idea of Linux's multi-generational LRU, and did not fall on moving workloads; we did not find out why.
The second counts what we care about. It keeps each page's last use, and so knows which pages LRU would hold. It needs no more memory, since the time and the key share the former key's 30 bits.

Two details mattered. A victim that is spared at the last moment is a hit: counted as a miss, it drove the half-life to its minimum everywhere.
And a scan sees a hit late, so a win was given three quarters of the weight of a loss. With full weight, the moving workloads were at 1.08. Subtracting the delay from the page's age instead drove the half-life to its minimum again.

## A workload that it still misjudges

An independent review then wrote `sessions`, in `hostile/recency`, where a page is used for a fixed time after it arrives. The half-life rose there, and the model gave 1.15 times `naive`'s faults.
We believe that the rule overshoots: it stops where LRFU only draws with LRU, and not where it is best. Ignoring wins on pages that had not yet missed a scan made no difference.

So a win now has half the weight of a loss, the half-life starts at its shortest, and its steps are smaller. `sessions` is then at 1.07. With steps a little smaller still, the six moving workloads were at 1.01 at most, and Redis at 0.92.
Part of that gain comes from rising slowly, so `sessions` may be worse in a run that is much longer. We have not measured one.

## What it costs

In the model, at `1d9377e`, which includes the changes of [380](380-the-price-of-a-prefetch.md), `pingpong` has 55,000 faults in place of 45,000 (`naive` has 378,000), and `hostile/drift` 174,000 in place of 167,000. `servers`, `steady` and `columns` are within 2%.
