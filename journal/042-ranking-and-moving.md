# Which tier a stored page gets

## The problem

DRAM holds a tenth of what `steady` swaps out, and local NVM half. Recency ranks them badly: the page swapped out last is a scan's, and the
slow guest's page from a minute ago will be demanded first. Each move also costs writes, two for the pool.

## Rankings

On the evaluator's model, with heat's victims and prefetching for all. The second mix is the four tuning programs with `redis` and `sqlite`.
Rivals are in 7a33214, removed in 9af273d.

| Warmth is | `steady`: stall | Worst guest | Faults from the pool | Written | Second mix: stall | Written |
|---|---|---|---|---|---|---|
| Recency | 0.313% | 2.52% | 27,244 | 1.5 GiB | 0.919% | 3.1 GiB |
| The page's own decayed count | 0.296% | 2.10% | 28,582 | 1.4 GiB | 1.007% | 2.3 GiB |
| Its VM's swap-ins for each stored byte | 0.232% | 1.80% | 14,471 | 1.2 GiB | 0.901% | 2.3 GiB |
| **The same, by last event and age** | 0.217% | 1.76% | 10,295 | 1.2 GiB | 0.905% | 2.3 GiB |

We expected a page's history to matter most, and it hardly does: a good choice of victim has already used it up. One rate for each VM is nearly
all of the gain. We kept the table because a swap disk has no such filter before it, and one rate cannot tell a disk's hot pages from its cold ones.
The first table, whose empty cells assumed LRU, left the worst guest 30% worse than one rate did; now they assume the VM's rate.
Dividing by packed size was worth 6% of the stall. Looking ahead to older cells' rates cost 6% (but see [082](082-wear-with-swap-disks.md), which changed both).

A rate needs to know how many pages are of each age, without visiting them. `Census` does so exactly, with two counters for each doubling of age.

## The mover

The model has no log, and the first real run wrote 0.97 times what naive did, where it had said 0.8. So we played the model's swaps into
the real shard and pool nodes under the simulator's clock, which gives exact byte counts on a busy machine. That rig was not kept.
MiB written for one host after the warm-up, each row adding to the last:

| | `steady`, heat | `steady`, naive | `pingpong`, heat |
|---|---|---|---|
| Emptiest extent first; demote above 72% full | 1,080 | 1,466 | 1,048 |
| Weigh an extent's age, value spare copies, sample 24 pages, not 8 | 990 | | 1,100 |
| *Demote above 66%* | 949 | 1,289 | 1,145 |
| *Demote above 78%* | 1,116 | | 1,057 |
| Instead, demote when cleaning is dear (f8ca3b2) | 968 | 1,173 | 1,040 |
| Keep pages of VMs that scan or free now and then (41f5f4c) | 912 | | |

No one occupancy suits both: `steady` scatters its garbage, so wants slack, and `pingpong` empties whole extents, so wants none. What cleaning costs
tells them apart. The better mover helps naive more than heat, which makes our ratio look worse; both policies share it all the same.
A separate log for pages never swapped in saved 1%, and was dropped.

The last row has a price: faults from the pool rose from 3,353 to 4,894, against naive's 41,129.

## Promotion

The benefit is some 300 µs a read, and the cost one write, and two more if the page goes cold again. Learnt rates are for classes of pages, and a class
is a bad witness for one page, so promotion asks for the page's own evidence: three quick returns. At first only the time that a page
spent *out* had to be short. That promoted the pages of `pingpong`, which stay in a guest for long and out of it briefly: 1.8% ping-pong, and 2.53 bytes
written for each dirty one. Timing the whole round cut the bytes by a tenth on the rig, and ping-pong to almost nothing.

A disk's 4 MiB that had gone to the pool, and was then
read about once a second, was all local after the third pass, in 2.8 s, on real processes. [043](043-heat-against-naive.md) shows what promoting every time does.
