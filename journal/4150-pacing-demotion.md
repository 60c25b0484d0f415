# 4150 Pacing demotion by what guests write

Unless marked, each figure is one run of processes on a shared machine, on the benchmark's steady drives, which are stand-ins. The hypervisor took up to 6.6 of the cores during these runs. That alone moved the stall more than any change here, so trust the counts, and not the stall.

## The problem

`kestrel-full` stalled 8 to 53% on one shared disk. We suspected the first demotions, the three syncs in series that end each, the catalog, and the pool node that is killed.

A trace with fixed limits, before [the onset was mended](4050-the-onset-of-a-storm.md), showed this. The host had 83 MiB spare when the pool came back, and wants 512.

| A demotion's time, ms | With 2 or 3 extents under way | In the storm's first 0.7 s, with 60 |
|---|---|---|
| Reading and authenticating | 5 | 68 to 195 |
| Encoding, the permit and the upload | 15 | 176 to 222 |
| The commit that begins the departures | 4 | 5 to 38 |
| The catalog | 2 | 2 to 20 |
| The commit that ends them | 3 | 2 to 38 |

So a demotion takes 29 ms, of which the three syncs are 9. The rest was a queue of its own making. The demoter began 64 extents at once for any lack of 128 MiB. One commit then waited 76 ms behind their reads, and an empty job 112 ms for a worker, though the onset's own cause had a share in that. The first extent came free after 0.3 s, and guests waited for room until then.

Later it oscillated. Its lead grows with its own rate, so it chose 1,300 MB a second for 0.1 s, and then nothing for 0.3 s. Each burst raised a commit from 2 ms to 10 or more.

**The killed node costs nothing.** One to eight uploads failed, and went to other nodes. The catalog needs three of four witnesses, and took no longer than the loop's delay explains. A node that falls silent instead was not measured.

**And the shared disk explains the 53%.** On a quiet machine with steady drives and `--limits capped`, release 0.4.0 stalls 2.0, 1.8 and 2.4% there, and 0.8, 0.7 and 0.9% in `surge`. What it misses is the swap-out p99.9, with 112, 75 and 173 ms in `kestrel-full`.

## The choice

Each byte that guests write lets the demoter begin 1.5. Unused allowance accumulates up to 16 MiB, and 4 MiB of extents may always be under way. So a slow pool gets as many demotions at once as keep up with the guests, up to the same 128 MiB as before. A quick one makes up a lack at half the storm's rate.

| `kestrel-full` | Cores stolen | Extents under way | Swap-out p99.9, ms | Longest wait, ms | Stall, % |
|---|---|---|---|---|---|
| Fixed limits, before | Not logged | 60, in bursts | 486 | 190 | 20.4 |
| Fixed limits, paced, on a disk of 4 GiB that began with 192 MiB spare | Not logged | 4 to 17 | 77 | 65 | 7.3 |
| Capped, before | 6.6 | | 290 | 356 | 43.4 |
| Capped, paced | 2.8 | | 118 | 86 | 9.1 |
| The same, an earlier run whose workers got no cores | Not logged | 4 to 33 | 244 | 251 | 63.1 |

None of these is a clean pair. The bytes written for a dirty byte were 1.48 before and 1.52 with the pace, in the third and fourth rows.

**The cost:** after an outage the cushion is back later. That took 3.9 s of storm from 192 MiB, against 2.4 s from 83. A second failure within that time finds less room.

## Other options

None of these was built.

| Option | Why not |
|---|---|
| A fixed window of 16 MiB | It limits a pool with slow syncs, and still demotes 550 MB a second into a quick one (paper) |
| A window of twice the rate times the least latency | It needs two estimates, and makes up a lack as fast as the host can, which is the harm |
| Begin the departures during the upload, to save a sync | It gains 4 ms of 29, and changes the order that recovery relies on |

## What stands in the way

A storm on a full host demotes as much as it writes. The loop is then 70 to 80% busy, and a demotion passes through the workers' queue four times, behind evictions. When that queue took 20 to 44 ms, a demotion took 200. The loop's profile is flat: no function takes over 5%.
