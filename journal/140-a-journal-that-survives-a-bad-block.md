# The journal is mirrored, in frames of one sector

## The problem

Each frame had one parity sector, next to it. Devices fail in 4 KiB blocks, and a small frame and its parity lay in the same block. An outside
check overwrote 1 KiB of a frame that was 5 s old. After a restart the host took its disk for an old one, and all 1,024 intact local pages
became errors. After a reboot during an outage of etcd, 64 acknowledged pages silently went back to older contents.

The journal has to survive any one bad block, including the one that it is appending to, on disks from 1 MiB to 6 TiB, with extents as small as one block.

## Options

Only the first and the last were built. The figures for the others are on paper.

| Option | A small commit writes | Room for a byte of state | Trouble |
|---|---|---|---|
| A parity sector in each frame (format 1) | 1 KiB | 1.02 | Does not survive a block |
| A parity block in each frame | 8 KiB | 1.14 | A lone 4 KiB write would cost 3.1 bytes a byte, and the target is 2.5 in all |
| One parity block for 8 blocks of log, updated in place | 1 KiB | 1.2 | A torn commit leaves the parity wrong for earlier, acknowledged frames: RAID 5's write hole |
| Format 1's frames, mirrored | 2 KiB | 2.04 | Pays for two kinds of redundancy, and the log fills twice as fast |
| Small frames mirrored, large ones with a parity block | 1 KiB | About 1.2 | Two formats and two repairs; parity must span extents where they are one block; a reader cannot recognise a frame without its neighbours |
| **Frames of one sector, mirrored** | 1 KiB | 2.13 | Twice the room |

The hybrid is the only serious rival. It would save about 2% of a Kestrel host's NVM: 47 million pages keep back 3.4 GB in format 1, and 7.0 GB with the mirror and the same rule for when to dump, of 172 GB.
We chose the mirror because it has one rule, "take whichever copy is right", and because a frame that can be checked alone is what
[141](141-telling-damage-from-the-end-of-the-log.md) needs. The choice is made for each sector, so a bad run that straddles two blocks is survived too.

The copies lie in the two halves of one extent: 1 MiB apart on a real host, and 8 to 64 KiB on a pool node. Two separate chains would be further apart,
but would double the extents that are partly used, and the smallest disks have only 63. Where an extent is a single block, the log takes two at a time.

A start rewrites every block in which a copy was bad. It writes the whole block, because a device, or the page cache above it, cannot change part of a
block that it cannot read. Nothing checks the log while a node runs, but each dump of the state replaces all of it.

## What it costs

Measured on processes: bytes that a host wrote for each byte of incompressible pages sent over NBD, in two runs of each build.

| Writes | Format 1 | Format 2 |
|---|---|---|
| One page every 0.25 s | 1.62 | 2.00 |
| One page at a time, without pause | 1.375 | 1.40 |
| 16 at a time | 1.08 to 1.09 | 1.08 to 1.10 |
| 1 MiB at a time | 1.02 | 1.03 |

A commit still takes one sync. With plain `pwrite` and `fdatasync`, a page and two adjacent sectors took 138 µs at the median, and a page and two
distant sectors 155 µs. The machine was too busy to compare the daemons' own latencies: the old build alone ranged from 0.4 to 3.9 ms.

On a pool node with 4 KiB extents, a reservation loses 3% to its own index.

In format 2 the first commit after a pause wrote its last frame twice in each copy. That added no safety. It only suited a fault injector, written for format 1,
that found the journal by looking for two equal sectors side by side. A product should not be shaped to fit a test, and format 3 has no such frame.

## What we got wrong

- [003](003-one-journal.md) turned the mirror down to save room, on the assumption that a sector is the unit of failure. It is only the unit of tearing.
- The simulator called a pool full at 85% of its capacity. With the larger journal, a node of 1.5 MiB is full at 84%, and one seed in 5,000 waited for ever
  for a drain. The threshold now leaves the second copy out.

## What is still weak

Data is written in sectors. If a block that cannot be read lies in a free extent, a write to part of it can fail, and a failed write stops the node.
The simulated disk heals a sector when it is written, so this is not tested.
