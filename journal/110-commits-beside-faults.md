# Commits that do not hold up faults

## The problem

Faults share a shard's loop with its commits. We timed each part of a commit on the loop, with probes that were not kept: 16 s of one host of `steady`, on
an 8-core VM, two runs of each build in turn. "After" is bf442b3. It also has the sliced cleaning and the zstd of that hour, and so a third fewer cleanings and a fifth fewer records.

| On the loop | Before: ms | Times over 20 µs; over 100 | After: ms | Times over 20 µs; over 100 |
|---|---|---|---|---|
| Adding data to the commit | 90, 79 | 278, 261; 16, 20 | 27, 25 | 85, 16; 1, 0 |
| Adding the page's place | 112, 94 | 55, 52; 4, 3 | 32, 27 | 122, 10; 0, 0 |
| Closing: checksums, dump, frames | 69, 55 | 624, 445; 37, 19 | 37, 22 | 281, 57; 13, 3 |
| Handing it to the disk | 156, 145 | 1,276, 1,246; 5, 6 | 90, 86 | 87, 46; 1, 0 |
| Applying it | 128, 104 | 540, 427; 253, 218 | 69, 55 | 341, 315; 90, 62 |
| Starting a cleaner's read | 54, 53 | 274, 244; 184, 137 | 2, 2 | 7, 1; 0, 0 |
| Taking the disk's answers | 126, 123 | 363, 301; 154, 150 | 7, 6 | 9, 2; 0, 0 |
| **Sum** | **735, 653** | | **264, 223** | |
| Resuming the waiters | 367, 304 | 5,907, 4,951; 411, 331 | 16, 15 | 28, 9; 0, 0 |
| The loop's page faults, thousands | 51, 55 | | 3, 4 | |

The waiters' work is still done, but a page at a time. From the squares of these times, a fault that comes at a random instant waited 4 µs for all of it, and now waits 0.2 to 0.4.

## What changed

- **A thread of our own writes and syncs,** in place of the io_uring chain of [011](011-the-nvm-file.md), whose every link came back to interrupt the loop. It also makes the
  aligned copies for direct I/O, and asks whether the file still exists. io_uring is left with short reads.
- **A read of over 32 KiB goes to a thread,** which also takes the page faults of its buffer. We had taken io_uring to be asynchronous, but it copies cached bytes inside the submitting call.
- **Data is gathered in pieces of 31.5 KiB.** None grows, each is checksummed as it fills, and the allocator has them at hand. A commit always could list several runs, so the format is the same.
- **One VM's successive placements are one change,** and so are clearings of single pages. A page's entry in the journal is 20 bytes instead of about 40.
- **A swap-out yields once after its commit.**
- **The DRAM tier's map is flat.** We had blamed Protocol Buffers for slow applying. Over half of its samples were in the old map, chasing nodes to forget overwritten versions.

## What did not stay

**jemalloc giving memory back on its own thread** (92ea489, removed in 0e8eae1) took the loop's page faults from 16,142 to 2,695, and in another pair from 21,651 to 2,310. "After" has it.
But under the load of [083](083-a-bound-on-memory.md) a daemon of one thread then peaked at 127 to 139 MiB, where 130 are allowed; without it, at 121 and 124. The faults were worth a few tenths of a µs.

## What is left

**Applying a move** still takes over 100 µs four to six times a second: a segment and its hundreds of pages change together. We did not slice it. The catalog and the
cleaner rely on never seeing half a commit, and what is at stake is a mean wait of 0.2 to 0.3 µs. For the same reason only swap-outs resume late, not all waiters.

**Waking the writer** costs the loop 10 µs a commit on these VMs, which is the interrupt. A writer that never slept would save that, and cost a core.
