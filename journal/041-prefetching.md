# What to fetch ahead

## The problem

In the model, 53% of naive's faults in `steady` are first touches, nearly all in order, and most of the rest are scans. A fault costs
a wake-up of the daemon whatever the tier, so a page has to be in the guest before it is wanted; having it in DRAM is not enough.

## What we tried

Cases and measure as in [040](040-choosing-victims.md), with the learnt victims. Rivals are in 7a33214, removed in 9af273d.

| Prefetcher | Faults | Pages read | `pagerank` | `rotate` | xz |
|---|---|---|---|---|---|
| None | 0.81 | 0.81 | 0.69 | 0.85 | 0.78 |
| The aligned eight pages around a miss | 0.57 | 1.86 | 0.49 | 0.13 | 1.14 |
| One majority trend, after Leap | 0.54 | 0.83 | 0.24 | 0.84 | 0.73 |
| Streams, moved on by misses | 0.36 | 0.87 | 0.026 | 0.76 | 0.79 |
| Streams, moved on by accessed bits too | 0.34 | 0.89 | 0.017 | 0.72 | 0.69 |
| **Those, and regions** | **0.262** | 0.98 | 0.016 | 0.094 | 0.60 |
| Those, and replaying the order of earlier misses | 0.259 | 0.99 | 0.016 | 0.086 | 0.59 |

Replay needs 24 bytes a page for a gain that is within the noise of any small change to the other parts, so it went.
Regions were an afterthought, from plotting the faults that streams left: they came in dense patches, in no order. That the blind
cluster did so well on `rotate` pointed the same way.

## What failed

- **Pricing a frame by the victim's rank.** Just after a guest fills its memory the table thinks every page worthless, and regions
  fetched 2.55 times what naive read, for nothing. Measuring how soon victims really come back brought that to 1.08.
- **Trusting any miss near a window, without accessed bits.** A chance miss was taken to mean that the whole window had been used, which
  widened it, which caught more chance misses: 3.3 times naive's faults on xz. Now the miss must come just past the window, and soon, and
  the window stops at 64 pages: 0.84.

## On programs that it was not tuned on

Faults a second in one pass at 1.6x, first touches included (`tierswap trace stats`). No constant of victims or prefetching changed after we saw these.

| | naive | Optimum, no prefetching | heat | heat over naive |
|---|---|---|---|---|
| `node`: an LRU cache in JavaScript | 12,832 | 12,138 | 3,458 | 0.27 |
| `clang`: one C++ file | 11,849 | 9,577 | 2,310 | 0.19 |
| `lld`: linking a library | 106,957 | 104,866 | 8,565 | 0.08 |
| `zstd`: a 64 MiB window | 33,255 | 30,119 | 1,162 | 0.03 |

One pass is mostly first touches, so this flatters heat. [043](043-heat-against-naive.md) runs the same four warm and looped.

## How the traces are recorded

On paper we weighed protecting pages and catching the signal (system calls then fail), soft-dirty and idle bits (no order within a sample,
which is all that prefetching lives on), and Valgrind's own `lackey` (a line of text for each access). A Valgrind tool of 200 lines sees every access
and every system call's buffer, needs no privilege, and recorded `sort` of 300,000 lines in under 4 s.
