# Packing harder keeps faults out of the pool

## The problem

A ninth of `steady`'s faults went to the pool, and made a third of its stall ([121](121-what-a-wait-is-made-of.md)). By the guests' own rates, only the slow `sqlite` guests'
pages should be there, which would make 7,000 or 8,000 such faults. There were 18,000 to 25,000.

## What a page packs to

Bytes with the record's header, and µs to pack and unpack, on the two samples:

| | `numeric` | `compiler` |
|---|---|---|
| LZ4, as it was | 2,279; 4.0, 1.5 | 1,114; 6.0, 1.8 |
| LZ4 after grouping the bytes of 8-byte words | 1,757; 5.6, 1.1 | 1,401; 8.4, 2.3 |
| zstd at level -1 | 1,869; 8.4, 3.0 | 770; 11.1, 4.2 |
| **zstd at level 1** | **1,561**; 13.2, 5.8 | **744**; 15.6, 5.4 |
| zstd at level 3 | 1,550; 15.3, 5.5 | 719; 18.6, 5.1 |

Grouping helps one kind of memory and hurts the other. We had first chosen LZ4 because unpacking is on a fault's path. It now overlaps the guest's waking, which takes longer.

## On real runs

Counts from single runs on 8-core machines; their stall drifted too much to compare. The first two rows are from one machine.

| | Faults from the pool | From DRAM | Written, MiB |
|---|---|---|---|
| LZ4 (up to d8279f4) | 18,000 | 116,000 | 1,807 |
| zstd | 12,000 | 128,000 | 1,420 |
| **And at most a quarter of the local pages count as cold,** not half | 7,000 to 9,000 | 132,000 to 135,000 | 1,407 to 1,438 |

Ranking by faults alone, with no regard for wasted demotions, gave the same counts as the last row, so that regard stays. `pingpong` did not change with the quarter (0.57% against 0.58%, and the same bytes).

## The choice

zstd on the pager's worker, and LZ4 whenever a guest's last batch had to queue for 5 ms, so that a flood is not slowed. A record says which by its first four bytes.

One version of a page can now be sealed in two forms, as when it is promoted after a clean eviction. Only the salt would have kept their nonces apart, so the form is now part of the nonce.
