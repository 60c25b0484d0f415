# Heat against naive, on real processes

Each figure is one run of `tierswap bench SCENARIO --policy P`, the two policies in turn on one build, with the whole cluster and all its guests on one
8-core virtual machine. That is too small for `steady`: faults queue for a core, and guests are still warming when the warm-up should end. Runs of one
build differ by a third in stall. No run had a wrong, lost or refused page.

## `steady` (41f5f4c)

| | naive | heat | Ratio | Aim |
|---|---|---|---|---|
| Mean stall | 7.72% | 2.18% | 0.28 | 0.5, met |
| Worst guest | 25.0% | 12.9% | 0.52 | 1, met |
| Waits | 848,985 | 262,265 | 0.31 | |
| Faults from the pool | 107,685 | 35,183 | 0.33 | 1, met |
| NVM written | 2.70 GB | 2.58 GB | 0.95 | 0.75, **missed** |
| For each dirty byte | 1.33 | 1.17 | | 2.5, met |
| Ping-pong | 0 | 0.1% | | 5%, met |

The first run of heat had a worse worst guest than naive (25.5% against 17.1%, on different machines) with a quarter of the waits. Its 99th-percentile wait was five times
naive's; we blamed bursts of 256 prefetches holding the loop, and the pager now starts them a few at a time.

**Why the writes miss.** Dirty pages must be written under any policy, and they are about half of the bytes. Heat's guests also get further through their traces, so dirty more.
With swaps played at their proper times ([42](42-ranking-and-moving.md)) the two hosts together gave 0.73. We tried a cleaner that weighs age, demotion steered by the cost of cleaning, a separate log for cold pages,
and a ranking that foresees wasted demotions. Preferring clean victims is untried.

## Swap disks (f8ca3b2, less later changes to the loop)

`steady --guests nbd`: stall 4.18% against 5.32%, worst guest 21.4% against 29.8%, and 2.3 GiB written against 2.2. The guest picks its own victims and each of its
misses is a round trip, so heat can only shorten them: 265,809 reads came from DRAM, against 48,700.

## Memory

10,485,760 pages written through a swap disk grew the host's anonymous memory by 23.7 bytes each; the table and heat are 20.25 of that. Ten empty 16 GiB disks
grew it by 16 KiB in all, from memory already held; each has 64 KiB of chunk pointers and 3 KiB of rates. A *memory* guest costs more, for every page, resident or not:
3 bytes for the victims and 25 for the pager's fingerprints and states. At 1.6x that alone is 75 bytes a swapped page, so the aim of 24 is met only by disks.
