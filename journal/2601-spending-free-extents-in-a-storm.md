# 2601 Spending free extents in a storm

## The problem

The demoter kept 15% of local NVM spare at every moment, so it met the first page of a storm with a demotion. On an idle 32-core VM, in three runs each at ce7bcd44:

| `surge` | Storming guests' stall, % | Swap-out p99.9, ms | Bystanders' fault p99, ms | Disk, MB/s |
|---|---|---|---|---|
| As it is | 9, 24, 27 | 410 to 501 | 1.0 to 1.7 | 609 to 1,155 |
| With local room for all of it | 0.6, 0.6, 0.6 | 24 to 27 | 0.6 to 0.9 | 390 |
| The same on the bare disk | 0.7, 2.0, 0.6 | 43 to 69 | 1.1 to 3.3 | 385 |

So direct I/O is not what stalls guests. Demotion is: it triples the bytes on the one disk, and half-second pauses came only with it. Those rows do not tell the pool's writes from demotion's reads.

## The choice

A storm may spend the spare room down to a *cushion* of 4%, and at least 512 MiB, **as far as that room lies in free extents.** The rest is made again at 24 MiB a second, by the rule that already made room for new guests. After Kestrel's storm that takes ten minutes (paper).
The cushion is absolute because it covers a time: a second of the storm. So a disk under 3.4 GiB has nothing to spend, and demotes exactly as before. That includes those of `servers`, `surge`, `overload` and every simulated seed, whose wear and ping-pong this cannot change. It also means that only a unit test of the rule and the `kestrel` scenarios reach the new case.

| Option | Verdict |
|---|---|
| Spend all spare bytes, gaps included | Not chosen, on paper: between 15 and 5% spare, the cleaner reads and authenticates five or more bytes for each one that it gains, and records then go in one by one. A trial had up to 1,018 writes in a commit, but its machine was too busy to time it. A host whose pool is slow does this anyway |
| No demotion at leisure during a storm | One more rule and one more rate to measure, to save 24 MiB a second |
| Refill as fast as the pool grants | A hundred hosts would then storm the pool a minute later, and could not choose their pages |

## Figures

`kestrel` with 12 GiB of pool, one run each on that VM. The host under it was slightly busy in the first.

| | Stall, % | Local NVM, from start to peak | The daemon's and the pool's µs a page | Bytes written for a dirty byte |
|---|---|---|---|---|
| Before | 49.5 | 83 to 83% | 91 + 20 | 1.25 |
| This, with [the headroom and the window](2602-the-window-and-the-headroom.md) | 27.8 | 86 to 89% | 70 + 17 | 1.11 |
| Linux's swap | 87.4 | | | |

Both of our runs had pauses of the disk of 0.4 s. In an earlier pair, while the VM's processors were being stolen and half of the storm was done, this change took the bytes from 1.25 to 0.51 and the pool's time from 33 to 8 µs.

Later, 1e64a8c9 ran once each. It also has sixteen workers, a cheaper path to local NVM, and uploads that go to both nodes at once, so no figure is of one change.

| | Stall, % | Swap-out median; p99.9; longest, ms | Bystanders' fault p99, ms | Local NVM | µs a page | Bytes | The processors' wait for real ones, s |
|---|---|---|---|---|---|---|---|
| `kestrel`, with a warm-up of 50 s in place of 25 | **1.5** | 9; 25; 33 | 0.35 | 83 to 86% | 75 + 15 | 1.04 | 35 |
| `surge` | 44.9 | 27; 891; 935 | 2.2 | 25 to 91% | 88 + 27 | 2.04 | 94 |

The first had no pause of the disk and no waits for a frame to speak of: its stall is first touches. The longer warm-up was meant to rest the disk after the fill. One run does not show that this ended the pauses, and the scenario is unchanged.
Its bytes show that about two thirds of the storm's volume was still demoted, so spending room explains only a part of that gain.
`surge` is worse than its three runs above, on a noisier machine and with pauses of 0.9 s. Whether any change contributed is not known. `kestrel-aged`, `kestrel-full`, `kestrel-double`, `overload` and the bare disk were not run on this commit.

## What it does not do

**A host in its steady state gains nothing.** New records take free extents before the cleaner sweeps, so at Kestrel's steady load the free extents are gone within an hour (paper). The gain is for a host that has been filling up, and has not yet turned its disk over.
Demotion at leisure picks cold pages, and so makes gaps too. That is probably why only 3% of the disk was spent in the runs above.

The next design would keep a tenth of the disk as free extents that only a storm may take, and refill it by whole extents. It costs either a tenth more pages in the pool, or a cleaner that works with 5% of garbage. Choosing between those needs a steady scenario on a disk of 10 GiB, which there is not yet.
