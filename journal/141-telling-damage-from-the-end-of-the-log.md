# Damage is not the end of the log

## The problem

A replay stopped at the first frame that it could not decode, and called that the end. With both superblocks gone it called the disk blank. Either way
it then wrote to the disk, and a host gave up its local pages or served old ones. Redundancy makes this rarer. It does not make it right.

A torn last commit, a real earlier image and a really blank disk must still need no operator.

## Options (on paper)

| Option | Finds | Trouble |
|---|---|---|
| Scan the disk for later frames | Damage with frames after it | Minutes for 160 GiB, at every start; finds nothing if the last frames are the damaged ones |
| Format log extents ahead of use, so that the end is a known pattern | Everything | Writes the whole log twice more |
| An end marker after each commit | Most | The marker is part of a commit that may tear, so its absence proves nothing |
| Ask the witness or etcd | That the disk is behind | Cannot say whether it is old or damaged, and these need opposite answers |
| Look ahead in the extent that is already in memory | Damage with frames after it in that extent | Not enough alone |
| Record in the superblock how far the log is durable | Damage to all but the latest commits | 1.5 KiB each time |

We use the last two together. The superblock is brought up to date, which we call a seal, with a commit after 50 ms, alone after 100 ms, and with the
first commit after the log has moved to another extent. So a later commit is always either in the extent where the replay stopped, or has sealed
the one before it. Neither check reads anything more.

The look-ahead accepts a sector as a frame only if its checksum is right under a random 64-bit key that is kept in the superblock and never sent anywhere.
A host can store any bytes on a pool node, but never sees a frame or the key.

The superblock has a third copy in the last block, out of reach of whatever wipes the start of a disk. If all three are gone, the node reads
64 KiB at each power of two, under 2 MiB for 6 TiB, and calls the disk blank only if at most one block of that is not zeros.

A start now writes nothing until the replay has accepted the disk. It used to rewrite the superblock first.

## Damage to the newest frames

That left the commits of the last 0.1 s. An audit killed a busy host and overwrote both copies of the block with its newest frames. In one round of four no later frame
was left. The rollback marker was ahead of the log, so the host took its disk for an old one and gave up every local page, and 4,262 requests got errors.
We had written this down as impossible to tell. But that the disk is behind does not prove that it is old, and a doubt must not cost pages.

| Option (only the last two were built) | Proves a rollback | Trouble |
|---|---|---|
| The rollback marker also holds the superblock's generation | Of more than 0.1 s | An image from one commit ago would need an operator. No help after a reboot |
| Each frame, or the rollback marker, holds a checksum of what the next sector held before | Of any age | A read before each new extent. On a new disk that sector is zeros, which is also what damage often leaves |
| **An end marker after each commit** | Of any age, unless the image was taken during a write | One more sector in each copy |
| **The superblock says how far the log may go without a new one** | Of more than 256 commits, or across a new incarnation | A seal at least every 256 commits |

The first table rejects the end marker because its absence proves nothing. We had missed that its *presence* proves something: the next commit overwrites it, and no damage
brings back a sector with a right keyed checksum. So a disk that lacks a commit which is known to have been synced is old if its log ends in a marker, or if its superblock
would have been replaced by then. Otherwise the node refuses to start. Neither proof needs more from outside than the commit counter, so both work with the counters
in etcd and the pool after a reboot. For that, a start now writes nothing until it has heard them. A pool node, which has only etcd's, now also keeps a last commit with bad data if etcd knows of it.

The marker adds 1 KiB to each commit. By arithmetic, a host that commits one page at a time writes 1.65 bytes for each byte instead of 1.40, and at 16 pages a commit it adds 0.016.
It lies next to the commit's frames and is part of the same two writes.

## What we got wrong

- At first we meant to keep format 1's empty commit as the seal. But it is a commit, and raises the disk's mark: had both its copies been lost,
  the disk would have been one commit behind its witness, and counted as old. A seal is now only a write of the superblock.
- The simulator first allowed a refusal only at the start that followed the damage. In 2 seeds of 3,000 two unreadable blocks lay in free extents,
  the log later ended in just those, and the node refused then. That is right, since it cannot know what they hold. The simulated operator
  now copies what is readable, as the message advises, and the node must then start with nothing lost.
- The simulator's count of the pages in a damaged block used the model's page numbers, which are not a sparse VM's. It excused too few, and 2 seeds in 3,000 failed.

## How it is checked

`src/journal/damage_test.cc` damages every 4 KiB run of a small disk, and every pair of blocks, with garbage, zeros and read errors. One run must lose
nothing. A pair must lose nothing, or be refused with no write. In the simulator only the pages inside the damaged blocks may be lost, so a node
that takes its disk for an old one is caught, as a planted bug shows.

## What remains

If a machine loses power within 0.1 s of a commit that neither etcd nor the pool has heard of, and both copies are then overwritten from that commit to the end, nothing shows
that the commit was synced. A power loss during the commit can leave a log without an end marker too, and must need no operator, so the commit is dropped.

An image that was taken in the middle of a commit, and is restored within 256 commits, is refused although it is merely old. The operator then empties the disk.
