# 2900 A reserve of free extents for storms

This continues [2601](2601-spending-free-extents-in-a-storm.md).

## The problem

A storm is cheap while it can take free extents. But calm swap-outs took those first too, so a host that had turned its disk over had all its spare room in gaps, and met the first page of a storm with a demotion.
And `kestrel`, which does have free extents, still demoted much of its storm while it lasted. Two rules did that:

- Demotion at leisure went on during the storm. That is 24 MiB a second beside a storm of 200, and it reads up to four times as much.
- The whole cushion of 512 MiB had to lie in free extents. What leisure had made lay in gaps and did not count, so the storm could spend only about half of the spare room.

## The choice

- While swap-outs are calm, the cleaner does not count the *storm reserve* as room. So it sweeps earlier, and since records prefer gaps, the free extents stay free. Nothing forbids them: a record that finds no gap takes one, as before. So the reserve can refuse no write, and changes no limit of admission.
- Guests *storm* while their records come at 32 MiB a second, averaged over a second. The cleaner then counts every free extent, and nothing is demoted at leisure.
- Only 128 MiB of the cushion must lie in free extents. That lasts until demotion frees others.
- Afterwards the demoter makes room at 24 MiB a second, as before, and the cleaner empties extents into those gaps at the same rate. After Kestrel's storm that takes ten minutes, and writes up to 13 GiB once more (paper).

The reserve is the spare room beyond 7% of the disk, up to 10%. That is 8% on a host with the usual 15% spare, which is Kestrel's storm. It shrinks to nothing as the pool fills up. A disk under 3.4 GiB has none, so `servers`, `surge` and `overload` have none.

## How much must stay in gaps

All figures here are simulated: `sim space --scale 3`, seeds 5, 7 and 15, whose pages have mixed sizes. A trial build scaled the cushion to these small disks, let them settle for 30 s, and measured for 20. Their guests turn the disk over in well under a minute, where Kestrel's take hours.
Wear is bytes written for each byte of a dirty page as it is stored.

The first version kept 10% and left the cleaner only its cushion of 4%. At 70% full:

| | Wear | Of that, moving local records |
|---|---|---|
| No reserve | 2.27, 3.37, 2.65 | 0.02, 0.01, 0.00 |
| The first version | 2.62, 4.47, 3.26 | 0.33, 1.27, 0.63 |
| The same, never refilled | 2.64, 4.25, 3.81 | 0.35, 0.89, 1.13 |

My guess had been that the refill chased a moving goal. The third row shows otherwise: with so little garbage the gaps are too small for large records, and the ordinary cleaner must evacuate. So I measured the spare room alone, with no reserve, at 60% full and as if the pool were roomy:

| Spare, % | Wear | Moving local records | Swap-ins from the pool, % | Stall, % |
|---|---|---|---|---|
| 5 | 2.07, 2.61, 2.70 | 0.12, 0.01, 0.35 | 4, 11, 10 | 3.3, 21.1, 7.5 |
| 7.5 | 1.98, 2.68, 2.39 | 0.03, 0.01, 0.01 | 6, 12, 10 | 2.9, 20.4, 6.2 |
| 10 | 1.97, 2.68, 2.36 | 0 | 8, 13, 12 | 2.9, 20.1, 5.8 |
| 15 | 2.02, 2.81, 2.46 | 0.01 at most | 11, 16, 15 | 2.9, 19.7, 5.8 |
| 25 | 2.28, 3.43, 2.55 | 0.01 at most | 16, 23, 20 | 3.2, 19.3, 6.6 |

The knee lies between 5 and 7.5%. The last row is what a reserve on top of the 15% would cost: more wear, and a third to a half more swap-ins from the pool. So the reserve comes out of the 15%, and leaves 7:

| 60% full | Wear | Stall, % |
|---|---|---|
| No reserve | 1.97, 2.64, 2.29 | 2.9, 20.0, 5.8 |
| As chosen | 2.03, 2.62, 2.33 | 3.4, 20.6, 6.9 |

**It is not free.** Wear is level within 3%, but the cleaner reads more for each byte that it gains, and on the simulator's disk a swap-in waits behind a whole extent's read.

## On processes

Each row is one run on an idle 32-core virtual machine, whose disk's rate swings threefold. So trust the bytes more than the stall. The storm's own records are about 0.5 bytes for a dirty byte.

| | Storming guests' stall, % | All guests' waits for a frame; for room, points | Swap-out median; p99.9, ms | Bytes for a dirty byte |
|---|---|---|---|---|
| `kestrel`, before | 12 to 17 | 7.4; 0 | 8; 281 | 1.12 |
| `kestrel`, with this | 4.4 to 4.9 | 0.7; 0 | 5; 60 | 0.59 |
| `kestrel-aged` with a warm-up of 75 s, before | 13.5 to 14.3 | 5.1; 3.3 | 27; 173 | 0.97 |
| The same, with this | 8.9 to 9.5 | 4.3; 0 | 9; 119 | 0.84 |

The ranges are the three groups of guests. First touches were 2.4 to 3.3 points in every row. The copies' pacer also differed within each pair: the first and last rows had the one of [2725](2725-pacing-copies-on-a-hosts-link.md), the second its mended form, and the third none.

`kestrel-aged` ages its disk with a storm of overwrites, and its own warm-up of 35 s ends before any refill could. So those rows are a changed scenario, and the unchanged one was not run. A trace showed the reserve rise from nothing to 740 MiB in 30 s.
The storm is about 950 MiB, since this disk is small beside it. So its last third was still demoted, and that is where the waits for a frame probably lie.

One host of `servers` ran for 80 s beside a control, on half of the cores each, with the cushion scaled so that its disk had a reserve. That stands for a large disk in its steady state.

| One run | Stall, % | Swap-outs, thousands | Bytes for a dirty byte | The daemon's processor time, s |
|---|---|---|---|---|
| No reserve | 1.42 | 149 | 0.71 | 46 |
| A reserve of a tenth | 1.39 | 158 | **0.78** | 48 |

**So a large disk is written about a tenth more.** Free extents hold no swap-cache copies, so more unchanged pages must be written again. I took that price, since Kestrel's storm on aged hosts would otherwise offer each pool node 5 GB a second (paper), and wear is a third of its target.

## Other options

| Option | Why not |
|---|---|
| Refill by demoting whole extents | It sends warm pages to the pool with the cold ones, and writes each twice |
| Forbid calm writes the reserve | It needs a rule for when they may have it after all, and could make a write wait beside free room |
| No test for a storm: sweep at a fixed rate, and let what comes faster take extents | A tenth of a storm's records would go into gaps one by one, as scattered writes, and the cleaner would read 300 MB a second beside it (paper) |
