# 3291. What a miss costs

## The problem

At the ratio that `tierswap assess` called safe, Redis stalled 1.2%, against a target of 1% ([3081](3081-stall-from-a-curve-of-touches.md)). The estimate is a rate of misses times a cost, so either could be wrong.

## Not the misses

We fed the curve from the traces, and ran an exact LRU beside it (simulation). For Redis at 1.5x they give 76 and 77 misses a second while it serves. For the six fitted programs they agree within 7%.

Our first guess was that the squeeze had met Redis's loading phase, where an LRU misses 130 pages a second. But the pager prefetches much of that, and Redis stalled no more there than later.

## The cost

The 110 µs had been fitted to the six programs' stall for each miss of an LRU. But the pager takes fewer faults than an LRU misses, so the constant held their credit for prefetching, which the estimate claims not to give.

We ran the six at their true ratios, side by side with Redis at 1.5x (processes, noisy machine, one run of 110 s). The machine doubled all stall, so it is scaled to make the mean of the six 1%.

| | Faults for each miss | Cost of a fault, µs | Cost of a miss, µs |
|---|---|---|---|
| `leveldb` | 0.76 | 136 | 104 |
| `memcached` | 0.88 | 96 | 84 |
| `sqlite-mail` | 0.67 | 160 | 107 |
| `go` | 0.51 | 159 | 82 |
| `java-h2` | 0.60 | 161 | 97 |
| `node-catalog` | 0.67 | 126 | 84 |
| `redis`, serving | 0.90 | 166 | 150 |

Each cost includes the read of 10 µs. Redis's faults are about as dear as the dearest of the six, and it is spared few. Scaled so, it stalls 1.15%, as it had on a quiet machine.

## The choice

Each miss is now charged the dearest fault of the six: 150 µs and the read. No figure of Redis went into that. But Redis prompted it, and so no longer counts as unseen.

| Safe ratio, from the traces (simulation) | True | At 110 µs | At 150 µs |
|---|---|---|---|
| `leveldb` | 1.80 | 1.74 | 1.52 |
| `memcached` | 1.84 | 1.68 | 1.53 |
| `sqlite-mail` | 1.69 | 1.69 | 1.53 |
| `go` | 2.45 | 1.79 | 1.45 |
| `java-h2` | 1.77 | 1.65 | 1.56 |
| `node-catalog` | 1.87 | 1.64 | 1.55 |
| `redis` | Under 1.5 | 1.52 | 1.37 |

In a second such run, at 1.35x, Redis stalled 0.85% while serving, and 0.97% at the worst of six places in its trace (scaled likewise).

Five of the six stay within a fifth of the truth, as before. The price is a ratio 5 to 19% lower, and a short watch will more often end with "watch for longer". A paged guest's working set grows a little too. The other ten programs were not watched again. Their ratios can only fall, so they still hold, and **the five for which it was too careful are no better off.**
