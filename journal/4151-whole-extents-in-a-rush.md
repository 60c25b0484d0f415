# 4151 Whole extents in a rush: a design that lost

It halves the stall of a storm that finds only gaps. But it takes busy guests for a storm, and then sends their warm pages to the pool. So it is not in the product. [Filling gaps off the loop](4100-filling-gaps-off-the-loop.md) is.

Each figure is one run of processes on a shared machine. Those of `bench` had its steady drives, which are stand-ins. The hypervisor took some of the cores, so trust the counts more than the stall.

## The problem

When a storm's spare room lies in gaps, the cleaner reads about three bytes for each one written, and batches are split into single records. Demotion should end that, since it empties whole extents at a storm's rate. A trace of `kestrel-gaps` showed two reasons why it does not:

- **The extents do not come free.** Swap-cache copies stay behind, and so do the records beyond a batch's size. In its last two seconds, about 190 MB a second were demoted and 55 came free. The cleaner reads the others again, and opens them as gaps.
- **Nothing is demoted while enough bytes are spare,** however they lie.

## The design

A *rush* is on while all that guests have swapped out, in any tier, grows by 32 MiB a second. I chose growth over the rate of writes so that overwrites and steady paging would be none. There are two patches, with tests, and the second goes on top of the first.

1. [In a rush, a demotion frees its extents.](4151-1-free-the-extents.patch) It takes every page, drops the swap-cache copies, and trims no segment. The cleaner also gives up the storm reserve at once.
2. [A rush demotes before its gaps are used up,](4151-2-demote-before-the-gaps-end.patch) until 128 MiB lie in free extents, and at up to 1.5 times its growth.

Neither applies while the pool is tight. Both rely on [the pace](4150-pacing-demotion.md), which all rows below have.

## What it gains

These have both patches, and `--limits capped`. They judged growth over 100 ms, where the patches now take 250.

| | Cores stolen | Stall, % | Swap-out p99.9, ms | Bytes written for a dirty byte |
|---|---|---|---|---|
| `kestrel-gaps`, gaps filled off the loop | 5.7 | 21.9 | 223 | 0.82 |
| The same with the rush | 2.5 | 10.8 | 86 | 1.19 |
| Again, under the profiler | 2.9 | 14.5 | 129 | 1.20 |
| The rush alone | 3.8 | 11.8 | 125 | 1.18 |
| `kestrel-aged`, the pool at 50 MB/s, neither design | 1.2 | 19.5 | 172 | 0.35 |
| The same with the rush alone | 1.6 | 8.6 | 137 | 0.43 |

In `kestrel-gaps` no swap-out waits for room after 0.4 s, nothing is swept, and 80% of the bytes stay in their batches. The first two rows predate the cleaner's sweeping further ahead. With a slow pool, filling gaps off the loop alone gave 6.9%, so the rush is not needed there. Both together were not run with it.

## Why it lost

**Wear.** The storm writes up to 45% more. Part of that is room which the host still has afterwards: 715 MiB spare against 395.

**False rushes.** An independent tester (a model) ran three paged guests and two swap disks that rewrite and read a fixed 740 MiB, on 384 MiB of NVM in tmpfs, at about 70 MB a second. The builds ran side by side on crowded cores, for 45 s.

| Without the rush, and with it | Demoted, MB | Swap-ins from the pool | Guests' operations, millions |
|---|---|---|---|
| Parts are freed and filled again | 40; **1,802** | 5,099; **336,408** | 1.65; **0.94** |
| No frees, and everything fits locally | 0; **256** | 0; **60,439** | 2.6; 2.6 |

The likely cause, from reading, is that the meter forgets a fall, so that removing a VM hides no storm. Every upswing of a total that only oscillates is then a rush. Nothing limits the spare room that such rushes add up to, and 40% of local NVM ended up unused while the pool served faults. My own test of overwrites was too even to show it.

`servers` had shown it in small: two rushes in its steady state demoted 11 MB. It read 21,887 pages from the pool against 21,488, and wrote 0.65 bytes for a dirty one against 0.61. With 250 ms it had no such rush, in one run. The tester's figures are for 100 ms; a longer time only raises the size of swing that it takes.

## What I tried on the way

| Version | Result |
|---|---|
| A rush is the existing test for a storm: 32 MiB a second of writes, averaged over a second | It began 0.6 s late. `kestrel-gaps` with fixed limits stalled 13.0%, and about 1% from 1.6 s on |
| No rush beyond twice the wanted spare room | Under a cap that scenario begins with 30% spare, which is as slow. The rush began 0.8 s late (39%, with 6.6 cores stolen) |
| A limit by the rate of growth instead | The patches. **This was my wrong turn:** it bounds one rush, and not their sum |

## What stands in the way

- Over a storm's first 100 ms, its growth looks like a swing of busy guests. A version that acts so early needs a limit on the spare room that rushes may add, which only lasting growth renews.
- The first patch demotes nothing early, so it should have neither cost, apart from the dropped copies and a worse choice of pages. It passes its own tests, and was not timed alone.
- With the rush, the loop is still 65 to 95% busy, and a callback waits 5 to 13 ms. Its profile is flat: wake-ups take 5%, and no function of ours over 4%.

With both patches, 200 seeds passed, and 11 of them dropped copies in a rush.
