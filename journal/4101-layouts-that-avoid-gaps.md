# 4101. Layouts in which pages that die together lie together

## The problem

A storm in gaps reads three bytes for each one that it writes ([4100](4100-filling-gaps-off-the-loop.md)). If records that die together lay together, extents would come free by themselves.

## The model

[`4101-layouts.py`](4101-layouts.py) replays the three recorded VMs under LRU, each with 1.6 times as much memory as it may keep. A record is born at an eviction, and dies when its page is written. The second workload overwrites pages at random.
Records have one size, the disk is 85% full at the peak, and nothing is demoted. Each class of records prefers its own extents, and takes another's only if that has twice the room.

At 20 moments of the second half, a storm asks for 8% of the disk, and gets the emptiest extents first. Each figure is from one seed.

| Layout | Recorded VMs: bytes read for each byte of room | Records in a gap | Wear | At random: bytes read | Records in a gap | Wear |
|---|---|---|---|---|---|---|
| As written, which is the product's | 3.37 | 1.7 | 1 | 4.09 | 1.3 | 1 |
| By VM | 3.09 | 1.8 | 1 | 4.11 | 1.3 | 1 |
| By how long the page's last record lived, in four classes | 2.93 | 1.9 | 1 | 3.73 | 1.4 | 1 |
| Fresh records apart from survivors, which are moved | 3.22 | 2.1 | **1.54** | 3.61 | 1.4 | **1.48** |
| By how long the record will live, which nobody knows | 2.42 | 2.3 | 1 | 4.02 | 1.4 | 1 |

At random no class says anything about the future, so that column's spread of a tenth is about what the model can resolve.

## The choice

None was built. No layout that can be had saves more than 13% of the reads, and even the oracle leaves gaps of two records.
The likely reason is that calm swap-outs go into gaps, which is what keeps wear low. So each extent holds records of all ages, whatever their class.
Only moving records undoes that. The storm reserve ([2900](2900-a-reserve-of-free-extents.md)) already does so, for just the room that a storm needs.

Three VMs that repeat a trace of minutes are a small sample. A host whose VMs come and go would gain more from extents of their own, and that was not modelled.
