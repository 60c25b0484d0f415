# 361 The daemon's memory

## The problem

Beyond its DRAM tier and a fixed 64 MiB, the daemon should take 1% of what is swapped out. With 6 of a guest's 16 GiB out, that is 15 bytes for each page of the guest.
On `full-size` it took 731 MiB, or 2.7%. `tests/full_size_rows.py` reads that from `/proc`.

## What was changed

| Table | Before | Now |
|---|---|---|
| Entries and heat | 20 bytes for every page of a run of 32, if one of them is stored | 20 for each stored page, in groups of 64 with a bitmap |
| The copy that a resident page came from | 24 bytes for every page near one that has come back | 16 for each page that still has such a copy |
| The temporal prefetcher's log | 32-bit numbers | 22 and 23 bits, in a guest of 16 GiB |
| The DRAM tier | An allocation for each page | Dense size classes |

The copy's version is no longer kept beside its fingerprint, because the index has it. It is XORed into the fingerprint, so a page whose copy has changed cannot pass for unchanged.

**The DRAM tier did not give memory back.** We found that only with guests that churn. The tier lent its memory to them and dropped most of its pages, but the survivors kept the allocator's slabs in use.
Beyond the tier the daemon held 305 MiB, where its tables explain about 110. With dense size classes (74f21ad) it held 139. The tier's old estimate of its own size was also 5% too high with small pages, which had flattered our first result of 1.1%.

A fault reads as many cache lines of the page table as before, and the table's lock no longer has a line of its own. A hit in the DRAM tier goes from the hash table straight to the page.
The loop pays instead: adding an entry copies its group, and dropping a cached page moves another.

## Where the bytes are

`full-size` now takes 379 MiB, or 1.3%. The first rows are worked out from the tables' sizes, and the last is what remains.

| | MiB |
|---|---|
| Entries of 6.3 million stored pages | 96 |
| Their heat, and the groups' headers | 30 |
| Each page's state and flags, and the notes | 28 |
| The policy: keys for eviction, 4 bytes a page | 64 |
| The policy: the temporal prefetcher | 90 |
| The policy: refault distances | 12 |
| An idle daemon | 25 |
| Buffers, stacks and the allocator | 34 |

The target is missed by 69 MiB. It is missed by more after a long time: a page that has come back keeps its heat, and its entry and fingerprint for as long as its copy is kept.
If every page has a copy, that is about 45 bytes for each page of the guest, or 2.9%. A quota near what is swapped out leaves no room for copies, and gives about 1.7%. Both are on paper.

## Options not taken

| Option | Gain on `full-size` | Why not |
|---|---|---|
| Fingerprints of 64 bits | Little; 0.3 points if every page has a copy | A changed page would pass for unchanged once in 2^56 tries at worst, in place of 2^120 |
| Versions of 32 bits, from a base for each run | 24 MiB | They run out within days, and old pages keep old bases alive |
| Eviction keys of 16 bits | 32 MiB | All keys would have to be shifted every 256 turnovers |
| A temporal log of a fixed size | Up to 90 MiB | It would stop helping large guests, and no benchmark has one that would show the loss |

The last one alone would meet the target on `full-size`. It should be decided by stall, with a large real program.
