# 384 The live JVM

## Making the figure steady

The JVM's collector goes through one cycle for about every two requests a key. A comparison covered about half a cycle, so its result depended on where it fell: `heat` lost 64% beside `naive`'s 40% in one run, and 40% beside 58% in another.
The JVM now has a quarter of the keys and four times the turns (`02d3cd2`), and the error is estimated from batches of turns. In one run, four builds that differ little then lost 70.8 to 72.6%, each with an error of 1 to 2 points.

Linux, with a swap file on the same disk, lost 51.8%. That is the same ratio as before, 1.4, against an aim of 0.7.
The smaller heap favours Linux a little, since it may also swap out the JVM's memory outside the heap, which does not shrink with the keys. We have not measured by how much.

## Where the misses are

We logged the misses of a real run, and recorded a trace of the same program for the model. A cycle has three kinds of misses:

- The collector sweeps the heap in order, and the program fills new regions in order. Nearly all of those pages are prefetched.
- Marking follows the hash table, in short runs that jump about.
- Requests miss at random, and most often after a sweep has pushed out their pages.

## What we tried

| In the model, against `naive` | Faults | All swap-ins |
|---|---|---|
| A half-life of 1 turnover. All rows but the third have a price of 0.6 | 0.62 | 1.10 |
| A half-life of 2, or of 4 | 0.61, 0.64 | 1.08, 1.14 |
| With 4: larger windows, and prefetching at a chance of 35% | 0.58 | 1.33 |
| With 4: a change of design, in which prefetched pages are unmapped soon after they arrive, and so can leave before the next scan | 0.61 | 1.06 |

The last was meant to keep a sweep from filling memory. On a made-up trace of a JVM it had cut the cost by a fifth, but on the real JVM it gave 21 faults for 100 requests in place of 16 to 19.
It also evicted prefetched pages before their use: `rotate` made 1.55 times `naive`'s swap-ins. These experiments were a few lines each, and were not committed.

## What remains

With direct I/O we lost about 200 µs for each fault, and Linux 127. The JVM used 0.5 of a core on tierswap and 0.9 on Linux: its marking thread and its serving thread wait for one fault thread, which reads one page at a time.
Linux also had fewer faults, 13 for 100 requests against our 19. At our cost for a fault, losing 0.7 of what Linux does would allow about 4. No choice of victims or prefetches that we know comes near that.
