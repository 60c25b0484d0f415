# N812: Lost pages keep a full pool from reusing dead space

Found by an independent tester of the fix for [L14](534-l14-damaged-copies-are-never-mended.md).

## How it showed

A VM filled a pool of two or three nodes of 48 MiB. Then 300 blocks were damaged in both copies, which lost about as many pages. After some 50 to 130 more writes, those within the quota were refused, until the lost pages were freed. That breaks P16.

## Cause

A record that is lost stays where it is, since it may yet read right. So its segment cannot be compacted. A node also refused to refill a copy with holes. So nothing that died in such a segment made room, and half of the segments had a lost page.

## Fix

Open in part. A copy with holes is now refilled around them. A node names its holes in the owner's credit, and the owner leaves them out of the gaps. The node refuses a refill that touches one, and keeps their bytes, checksums and variants.
It makes the checks of [N700](700-n700-a-holder-destroys-what-is-refilled.md) as before, except for the records in the holes.

Such a refill may reach only one node, which leaves two generations that lack the same record. So the later copy must be able to replace the other, as L14 now describes.

**What is left:** the dead bytes in a hole itself, and all of a segment that has a hole in its summary's blocks. A write there could destroy the bytes that may yet read right.

## Test

`LostPagesInAFullPool.KeepNoOtherPageFromBeingOverwritten` fails without the fix. `GoodRecords.ARefillLeavesTheHolesAndTheirVariantsAsTheyAre` and `NoRefillWritesIntoAHole` have the node's part. `LostPagesInAFullPool.NorIfTheyLieBesideTheSummaries` is expected to fail.

The first case was run again on real processes, once for each size of pool. In 40 s it took 1,333 and 1,697 writes and refused none, where the former build took 54 and 125, and refused 12 and 18.
In the pool of three, repair had used up the room for variants, and `status` still showed single copies at the end. That is a part of L14 which is open.

## Cost

The credit has a new field, and a host keeps a bitmap for each damaged segment. Writes to such a pool are still several times slower than before the damage.

## What failed

At first only damaged copies of one generation counted for each other. A third copy that had missed a refill then counted as single for good, in one of nine seeds.
To move a lost record's bytes as they read was rejected on paper, since it gives up a record that may yet read right.
A hole in the summary's block could stay as a variant of its former generation, as in L14, while the refill goes to a new extent. That was not built: it takes an extent on both nodes for each such segment, and in a full pool those are the ones that second copies need.

## Attack

Full pools of two and three were run as real processes, with 90 blocks bad in both copies, through 120,000 overwrites and 71 rounds of kills, some as reboots. No read was wrong, and no further page was lost, also when each pool disk was then emptied in turn.
After the host had lost its disk, the lost pages were still errors. Once the damage was undone, every one of them read right. In one of the four runs, ten writes were refused.

A host forgets no hole until it restarts, even one that has been mended, and refills around it or not at all. With every block of one node damaged while the other was down, and then mended, 40,000 writes were all taken, and the nodes read 15% more for each than without the damage.
The keeping of an outdated copy's extent was only read.
