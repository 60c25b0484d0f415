# 2961. Choosing pages in a short burst

## The problem

Between 32 and 64 MiB/s, demotion stops choosing pages and empties whole extents. Guests that start together reach that rate, and what their burst sends to the pool stays there.
[2693](2693-why-the-pool-works-more-in-servers.md) guessed that this is why the pool serves 12% of the misses of `servers`. It is part of the cause.

## Options

All is from processes on the quiet machine, in single runs. Two ran at a time, on 16 cores each. This is one host of `servers` at ad88c5e7, for 15 measured seconds, with about 36,500 misses.

| Demotion | Misses from the pool | Stall, % | MiB written |
|---|---|---|---|
| As it is | 4,400 | 1.58 | 87 |
| The rate never hastens it | 2,700 | 1.48 | 90 |
| The same, from the coldest 12% and not 25% | 2,600 | 1.39 | 92 |
| The same, and falling behind hastens it later, with no burst reserve | 2,700 | 1.49 | 92 |

So the haste is what matters, and the share is not. The 7% that is left is probably what nobody can know during the burst: which guests will be busy. After a slow start it is 2 to 4%.

A storm needs the haste. So [the patch](2961-lasting-rate.patch) lets the rate count only once 256 to 512 MiB have been demoted, and only on a disk too small for a storm reserve.
With it, and with [more prepaging](2962-filling-more-loans.md#on-processes), the pool's part of the stall of `vms` fell from 0.26 points to 0.10.

| `surge`, cut to 9 s of storm, in turn | Mean stall, % | Waits for room, points | Swap-outs, thousands | The processors waited for real ones, s |
|---|---|---|---|---|
| Without the patch | 15.5 | 2.1 | 468 | 55 |
| With it | 14.5 | **10.4** | 475 | 5 |
| Without | 4.5 | 2.4 | 618 | 3 |
| With | 33.4 | Under 14.5 | 137 | 255 |

## The choice

**Nothing changed.** In the one quiet pair, the first seconds of a storm waited four times as long for room. That machine's disk varies by as much, so it is no proof, but a storm costs guests far more than the 0.1 to 0.15 points that are to be had.

The gain is also one of small disks. A disk over 3.4 GiB takes such a burst into its free extents, and chooses the pages to demote afterwards, at leisure. `servers` has 592 MiB, and `vms` 1,152.
So these scenarios probably overstate what a real host reads from the pool after its guests start. That was not measured. In [a steady state](2965-a-steady-state.md) after a slow start, the pool served 2.3% of the misses.
