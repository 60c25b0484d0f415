# Wear, and which pages of a disk stay local

## The problem

`pingpong --guests nbd` wrote 4.6 bytes for each dirty one, against an aim of 2.5. We played the scenarios' swaps into a real shard and four
real pool nodes under the simulator's clock, with exact LRU for disk guests. All figures here are from that rig, for one host with its share of the pool,
after the warm-up. It repeats to within 1%, and was not kept.

## Compaction

The pool of `pingpong` is about four fifths full. Below a fifth free, any segment with 5% of garbage was compacted, though most would have emptied by themselves.

| Garbage that a segment needs | MiB compacted | Written for each dirty byte |
|---|---|---|
| 5% | 1,063 | 5.58 |
| 4 times the pool's free share, at most 50% | 503 | 4.61 |
| 8 times, at most 80% | 333 | 4.31 |
| 16 times, at most 80% | 274 | 4.22 |
| 100 times, at most 80% | 1,525 | 6.54 |

We think that the last fills the pool, and a refusal brings back the 5%. We took 6 times, to stay well away from that. With the rest of this entry and [081](081-how-long-a-commit-waits.md), that gives 4.38.

One of 1,000 simulated seeds then failed to drain a node: repairs had left less of a tiny node's reserve than the smallest haul, so 43% of garbage could never
be reclaimed. Hauls now go down to a quarter.

**Why 2.5 is missed.** A disk keeps the slots of resident pages, so local NVM holds a fifth of what is stored, and nearly every page is demoted before it is overwritten: three writes.
Valuing a page for being about to be overwritten, with young extents cleaned first, cut demotions by a quarter, but still wrote 3.79 and took 9% more reads from the pool. Demoting
a smaller share (4.84) and demoting later (4.59) were both worse than the 4.49 that they started from.

## Ranking

| Reads from the pool that a guest waited for | `steady`, disks | `pingpong`, disks | `steady`, memory | `pingpong`, memory |
|---|---|---|---|---|
| As in [042](042-ranking-and-moving.md) | 22,154 | 108,987 | 5,356 | 5,268 |
| Looking ahead to later ages | 27,179 | 94,477 | 5,615 | |
| A cell with little evidence takes its row's rate, not the VM's | 20,979 | 106,411 | 5,275 | 4,361 |
| **Both** | 19,838 | 94,498 | 5,299 | 4,493 |

Looking ahead alone loses, as it did in 042. We think that it finds some empty cell with the VM's rate, and so keeps slots that the guest has read back.

With memory guests, `steady` writes 934 MiB under heat and 1,257 under naive: 0.74. Spacing small commits helps naive more; before it, that was 969 and 1,355.
Preferring clean victims is still untried.

On real processes, one run each on 8 cores: `pingpong --guests nbd` wrote 4.36 bytes for each dirty one. One host of `steady` with memory guests wrote 961 MiB under heat
and 1.3 GiB under naive. The build before these changes wrote 944 and 898 MiB under heat, against 1.4 GiB, so they gain memory guests nothing.
