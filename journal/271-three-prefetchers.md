# 271 Three prefetchers

## The problem

After `39f8479` only streams of addresses were left. They fetch nothing at all for `servers-scattered`, and a working set that comes back in no order, as in `pingpong`, was faulted in page by page.

## What each earns

These are the model's counts, in thousands, with one prefetcher at a time switched off.

| | Faults | From the pool | Prefetched | Used |
|---|---|---|---|---|
| `servers`, `naive` | 383 | 81 | | |
| All three | 304 | 32 | 99 | 94% |
| No temporal streams | 326 | 36 | 71 | 93% |
| No regions | 300 | 30 | 97 | 93% |
| `servers-scattered`, `naive` | 381 | 81 | | |
| All three | 312 | 30 | 88 | 90% |
| No temporal streams | 376 | 43 | 0 | |
| `pingpong`, all three | 37 | 17 | 352 | 95% |
| No regions | 96 | 46 | 282 | 98% |
| `steady`, all three | 227 | 13 | 270 | 92% |
| No regions | 239 | 15 | 254 | 92% |

Regions earn nothing on the server programs, and cost 1% there. They stay for `pingpong` and `steady`.

## Temporal streams, and how far to believe them

[041](041-prefetching.md) dropped the replay of earlier misses, because it needed 24 bytes a page and the traces of that time were not scattered. It now takes 10 bytes and little code, since the stream prefetcher is simply run on positions in a log.
With the log at 0.5, 1 and 2 entries for each page of the guest, `servers-scattered` prefetched 15,000, 58,000 and 81,000 pages. We took 1.5.

**Part of this gain comes from the benchmark.** Its guests loop a trace, and warm in the order of that trace. A page that is used once in a loop therefore follows the same page each time, as it would not in a real server.
To measure that, we changed the model for one experiment: guests warmed in random order, and then played their trace exactly once.

| Stall in the model | With temporal streams | Without |
|---|---|---|
| `servers`, looped | 1.11% | 1.21% |
| `servers`, once | 5.37% | 5.37% |
| `servers-scattered`, once | 6.28% | 6.96% |

So on `servers` the whole gain of 8% is due to the loop, and we expect the same of the lookups in `columns`. On scattered pages a gain of 10% is real, and that is why the prefetcher stays. A real guest is more like the scattered one.

## Regions

The old regions watched accessed bits. Without them the use of a prefetched page cannot be seen, so one page is left out as a probe, and a miss on it stands for the rest. Probes are also placed while nothing is fetched, which lets the prefetcher switch itself on again.
We tried a separate accuracy for each of eight levels of a region's recent misses, with 8 bytes a page for the probes. It stalled 0.79% on `pingpong` and 0.78% on `steady`. One threshold gave 0.91% and 0.79%, and needs only a fixed table, so we took that.

An independent review then found that heat wrote 1.37 times `naive`'s bytes on `workloads/hostile/drift.toml`. The model showed the cause: regions fetched the rarely used pages of a skewed working set, which pushed out others.
A probe could be missed up to 2,039 misses later, and that is long enough for most such pages. The table above is from before this change.

| Longest wait for a probe, and the accuracy required | `drift`: swap-ins | Written | Faults | `pingpong`: faults |
|---|---|---|---|---|
| `naive` | 544,000 | 1.3 GiB | 544,000 | 378,000 |
| 2,039 misses, 70% | 707,000 | 1.7 GiB | 72,000 | 37,000 |
| 2,039 misses, 90% | 572,000 | 1.5 GiB | 146,000 | 41,000 |
| **509 misses, 80%** | 524,000 | 1.3 GiB | 167,000 | 45,000 |

We gave up faults to keep the bound on wear. On real processes, by the median of three runs, heat now writes 1,383 MiB and stalls 6.9%, and `naive` writes 1,327 MiB and stalls 14.3%.
The constants were chosen on `drift`, so it is no longer an unseen test.

## A live JVM

Our first run had heat losing 64% of a JVM's throughput where `naive` lost 40%, with six times the swap-ins. A log of the misses showed that nearly all prefetches came in bursts of long runs, about ten seconds apart under load, which we take to be the collector's cycles.
A run of ten turns may or may not include one. With a heap of a quarter of the size and 24 turns, so that every server has several, heat lost 57 ± 4% and `naive` 62 ± 4%. Heat made 0.76 times the faults and 1.23 times the swap-ins.
We have not repeated that at the full size. Prefetching gives a collector far less than we had hoped, because the misses between its cycles are random.
