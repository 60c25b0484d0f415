# 3081. Stall from a curve of touches

## The problem

A watcher learns how much memory a guest has touched after each length of time ([3080](3080-watching-an-unpaged-guest.md)). An operator wants the stall at each ratio, and the highest ratio that keeps it within 1%. That ratio must hold, and should lie within a fifth of the true one.

## The estimate

A guest that may hold all that it touches in a time T misses just the pages that it has not touched for T. So the curve's slope at a size is an LRU's rate of misses there. Each miss is charged the read and one constant.

- A guest that pauses shows a flat stretch, which would look like a small working set. So the slope is that of the least concave curve above the points.
- Beyond the longest window the last slope is an upper bound. If even that is over the target, there is no figure.
- A rule such as "the memory that is touched in ten minutes" needs no constant. But the servers below touch 71 to 87% in five minutes, and are safe at 1.7x or more.

## The one constant

Stand-ins replayed each trace in ordinary memory, without KVM, and the real command watched them for five minutes, twice (processes, noisy machine). `bench` squeezed them to seven ratios, with fixed limits and 10 µs reads, for 60 or 90 s (processes, quiet machine, one run). The true ratio is interpolated between those. A dash is a window that khugepaged cut short.

Only the six programs of `servers` were used for the fit. Each cell has the two watches.

| | True | 70 µs, our guess | 90 µs | **110 µs** | 130 µs |
|---|---|---|---|---|---|
| `leveldb` | 1.80 | 2.15; 2.25 | 1.9; 1.95 | 1.75; 1.8 | 1.6; none |
| `memcached` | 1.84 | 1.9; 1.9 | 1.75; 1.75 | 1.65; 1.65 | none; 1.6 |
| `sqlite-mail` | 1.69 | -; 2.0 | -; 1.8 | -; 1.7 | -; none |
| `go` | 2.45 | 2.35; - | 2.0; - | 1.75; - | 1.55; - |
| `java-h2` | 1.77 | 1.8; 1.8 | 1.7; 1.75 | 1.65; 1.65 | 1.6; 1.6 |
| `node-catalog` | 1.87 | 1.8; 1.8 | 1.65; 1.65 | 1.55; 1.6 | 1.5; 1.55 |

The guess was too low for four of the six. 110 µs is about the least that holds. These programs' stall rises so gently that a tenth more cost takes about 5% off the ratio. It was fitted without KVM, so **a real guest's faults may cost more.**

## Programs that it was not fitted to

The programs that are held out for the placement policy were not used.

| | Estimate | True | Verdict |
|---|---|---|---|
| `vm-shop` | 1.5; 1.5 | 1.3 to 1.6 | Within a fifth. Whether it holds is open: it stalled 0.03% at 1.3x, and 3.2% at 1.6x |
| `vm-mail` | 1.3; 1.3 | 1.3 to 1.6 | Holds, within a fifth |
| `vm-objects` | 1.3; 1.3 | 1.3 to 1.6 | Holds, within a fifth |
| `redis` | 1.5; 1.5 | 1.76 | Holds, within a fifth |
| `node` | 1; 1.05 | Under 1.15 | Within a fifth |
| `sqlite` | 1; 1 | 1.27 | 21% too low |
| `clang` | 1; 1 | 1.44 | 31% too low |
| `compile` | 1; 1 | 1.6 | 38% too low |
| `sort` | 1.1; 1.05 | 2.09 | Half of the truth |
| `zstd` | 1.6; none | Over 4 | Far too low |
| `pagerank` | 1; 1.1 | Over 4 | Far too low |

The last eight ran while the machine lost 14 s to its hypervisor, and `redis` and `sqlite` did not stall more at each higher ratio, so their true ratios are rough.

**Six of the eleven miss the aim, all on the safe side.** They pass over their memory in order, and the pager prefetches that, which the curve cannot know.

### Squeezed to the estimate itself

Afterwards two guests of each program ran at the estimated ratio, and two at that ratio over 0.8, for 125 s (processes, quiet machine). The figures are stall in percent.

| | At the estimate | Beyond it |
|---|---|---|
| `vm-shop` | 0.08, 0.11 | 6.8, 6.8 |
| `vm-mail` | 0.27, 0.31 | 3.4, 3.3 |
| `vm-objects` | 0.08, 0.10 | 6.2, 6.0 |
| `redis` | **1.20, 1.16** | 1.7, 1.7 |
| `node` | 0.87, 0.92 | 1.3, 1.3 |
| `sqlite` | 0.04, 0.12 | 1.1, 1.8 |
| `pagerank` | 0.28, 0.11 | 0.36, 0.33 |
| `sort` | 0.19, 0.48 | 0.39, 0.35 |
| `compile` | 0.28, 0.32 | 0.62, 0.67 |
| `clang` | 0.36, 0.29 | 0.81, 0.77 |
| `zstd` | 0.09, 0.07 | 0.13, 0.29 |

This corrects the table above. The estimate holds for `vm-shop`, and **does not hold for `redis`,** whose true ratio was taken from a noisy run. `sqlite` is within a fifth after all. So five hold and are within a fifth, five are too careful, and one is too bold.

[3291](3291-what-a-miss-costs.md) finds the cause for `redis`, and raises the constant to 150 µs.

## Why runs get no credit

Under KVM the watcher knows each page, and could count a run of newly touched neighbours as one miss. But it looks every 2.5 s, and cannot see the order. A collector that marks its heap at random within that time leaves the same runs, and the credit would then make the ratio unsafe. The recorded VMs work in just such bursts. It was not built.
