# Heat against naive, on real processes

Each figure is one run of `tierswap bench SCENARIO --policy P`, the two policies in turn on one build, with the whole cluster and all its guests on one
8-core virtual machine. That is too small for `steady`: faults queue for a core, and guests are still warming when the warm-up should end. Runs of one
build differ by a third in stall. No run had a wrong, lost or refused page.

## `steady`

Two pairs at 41f5f4c, and one at e2f93cb with a warm-up of 55 s, so that no guest is just starting. Each cell is heat, then naive.

| | First | Second | Long warm-up | Aim |
|---|---|---|---|---|
| Mean stall | 2.18%, 7.72% | 2.08%, 6.73% | 1.09%, 5.46% | Half: met, 0.20 to 0.31 |
| Worst guest | 12.9%, 25.0% | 13.7%, 20.5% | 7.6%, 15.6% | No worse: met |
| Faults from the pool | 35,183, 107,685 | 25,940, 101,881 | 14,890, 69,485 | No more: met |
| GB written | 2.58, 2.70 | 2.22, 2.72 | 1.87, 2.21 | 0.75: **missed**, 0.82 to 0.95 |
| For each dirty byte | 1.17, 1.33 | 1.11, 1.32 | 0.96, 1.18 | 2.5: met |
| Ping-pong | 0.1%, 0 | 0.1%, 0 | 0.0%, 0 | 5%: met |

The first run of heat had a worse worst guest than naive (25.5% against 17.1%, on different machines) with a quarter of the waits. Its 99th-percentile wait was five times
naive's; we blamed bursts of 256 prefetches holding the loop, and the pager now starts them a few at a time.

**Why the writes miss.** Dirty pages must be written under any policy, and they are about half of the bytes or more. Heat's guests also get further through their traces, so dirty more.
With swaps played at their proper times ([042](042-ranking-and-moving.md)) the two hosts together gave 0.73. We tried a cleaner that weighs age, demotion steered by the cost of cleaning, a separate log for cold pages,
and a ranking that foresees wasted demotions. Preferring clean victims is untried.

## Other scenarios

| | Policy | Mean stall | Worst guest | Written for each dirty byte | Ping-pong |
|---|---|---|---|---|---|
| `pingpong` (e2f93cb) | naive | 6.72% | 12.8% | 3.28 | 0 |
| | heat | 0.70% | 1.19% | 2.26 | 0.0% |
| `pingpong` (41f5f4c) | heat | 0.65% | 1.10% | 2.53 | 1.8% |
| | promoting on every swap-in | 0.75% | 1.42% | 3.39 | 3.7% |
| `steady` (41f5f4c) | promoting on every swap-in | 1.55% | 9.84% | 1.27 | 3.1% |
| `unseen` (41f5f4c) | naive | 1.75% | 3.88% | 0.54 | 0 |
| | heat | 0.37% | 1.69% | 0.52 | 0.0% |

Promoting every time still went through the write budget and the minimum stay, which is why its ping-pong stays under 5%. Its `steady` ran on another machine than
the pairs above, so its stall says little; it took as many faults from the pool as heat (27,050).

In `scanner`, each host also has a guest that rewrites 8,700 incompressible pages a second. The other guests' stall rose from 2.1% to 3.1%, 1.4 times, and the scanner's own was 4.7%.
They kept their DRAM (114,369 faults served from it, against about 122,000); what they lost was the loop's time, which is shared in turns and not by weight.

## Swap disks

`pingpong --guests nbd` **misses** the aim for wear: 4.63 bytes for each dirty one, with no ping-pong. A disk keeps every page that was ever swapped out, so four fifths of them
do not fit locally, and most pages pass through the pool in each round. Compacting what they leave there is a fifth of the bytes.

`steady --guests nbd`, before the loop learnt to poll: stall 4.18% against 5.32%, worst guest 21.4% against 29.8%, and 2.3 GiB written against 2.2. The guest picks its own victims and each of its
misses is a round trip, so heat can only shorten them: 265,809 reads came from DRAM, against 48,700.

## Memory

10,485,760 pages written through a swap disk grew the host's anonymous memory by 23.7 bytes each; the table and heat are 20.25 of that. Ten empty 16 GiB disks
grew it by 16 KiB in all, from memory already held; each has 64 KiB of chunk pointers and 3 KiB of rates. A *memory* guest costs more, for every page, resident or not:
3 bytes for the victims and 25 for the pager's fingerprints and states. At 1.6x that alone is 75 bytes a swapped page, so the aim of 24 is met only by disks.

## Again, at 1c94956

One run each, in turn, with memory guests on an 8-core machine. The fault path, the cleaner and the journal had all changed since the runs above.

| | Mean stall | Worst guest | NVM written, GiB | For each dirty byte | Demand swap-ins from the pool |
|---|---|---|---|---|---|
| `steady`, heat / naive | 0.61% / 3.52% | 4.6% / 12.4% | 1.7 / 2.6 | 1.01 / 1.41 | 17,209 / 101,061 |
| `pingpong`, heat / naive | 0.31% / 5.12% | 0.6% / 9.8% | 1.9 / 3.4 | 2.12 / 3.26 | 10,038 / 207,741 |

Heat now writes 0.65 of naive's bytes on `steady`, within the 0.75 that we aimed for. We did not find out which change did that.
