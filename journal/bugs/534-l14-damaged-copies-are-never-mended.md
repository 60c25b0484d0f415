# L14: Two damaged copies are never mended in a small pool

Found by the outside review.

## How it showed

An outside review gave both copies of a segment one wrong byte, in different records of one extent. In a pool of three they never got a second copy, and the next loss of a disk cost pages.
Seed 530000544 showed the same for a bad block beside a copy that was left in the middle of a refill.

## Cause

A pool node has one checksum for each extent, so it can neither merge two damaged copies nor tell which records matter. Each copy needed a partner of its own, and so four nodes.
The host emptied an outdated copy only if all of its slots were intact, and a half-refilled one has zeros in some.

## Fix

Nodes name their damaged copies in the owner's credit. The host's compactor takes each live record from whichever copy authenticates, and writes a new segment; the next catalog frees the old one.
A record that no node has stays where it is, and the others move without it if a copy has no partner. If no node has the summary either, the host finds the records in its page tables.
A half-refilled copy is dropped once everything readable has moved, and its summary lists no live record.

That needs the host to run, so the nodes first try by themselves. A node fetches its peers' bad copies of the block, with zeros for unreadable sectors. Where two copies differ, it tries the bytes of one and of the other,
with the fewest changes between the two first, until the block has the right checksum (`splice.cc`). It stops after 256 tries, which cover any eight bad places, or one long stretch in each copy.

If no splice is right, a node cannot tell which bytes matter, so it keeps the peer's version of the block too, as a *variant* in an extent of its own. Two copies count for each other once they have the same versions of each hole.
A node that gets a copy with holes fetches the variants from its sender. A host that reads wrong bytes asks for each combination of variants in that range, until one authenticates.

A copy of another generation also differs in what was refilled, and a recovery would take its slots for current ones. So a node takes from it only the records that match its own slots ([N700](700-n700-a-holder-destroys-what-is-refilled.md)).
That mends the block if nothing else is wrong with it. Otherwise the node keeps its own bytes with those records as a variant, and repair takes both to a third node.

If some version of the summary is right, a node can tell which records matter after all, since each slot has a digest. It then keeps only one variant of a block, with all the records that its peers add, and none if they add nothing.
Two copies count for each other if they lack the same records. So a lost record that reads differently each time takes no variant, and neither do two copies that have lost the same one.

If no other node takes it, a copy with holes replaces one that has missed a refill (`Scrub::complete_later_copy`). Its summary must be the signed one, which lists every live record. The outdated node first puts in each of those that only it has, also in its variants.
A listed record that neither has may lie in one of its own holes, and yet read right. That very extent then becomes a variant of the new copy. If it has a part of the former summary, the node serves it under its former generation and signature, so a recovery treats it as it did the outdated copy.
The variants that this block already had stay too, up to seven in all. Either copy may be packed, as long as the later one has its summary, and no block of a packed one has to stay.

If the later copy's summary is damaged, nothing shows that the copy is real. The outdated node takes it all the same, but keeps each of its own blocks that differs as such a variant (`Scrub::keep_all_that_differs`). So a forgery costs no record and no slot.
Those variants go only once the copy is whole and as its owner signed it. Where the later copy has a hole, both nodes keep the former records beside the present slots.

**Open:** in a pool of two, the outdated node refuses that if it has variants already, if either copy is packed, or no room for those blocks, or if the summary would have over 512 combinations, which takes three holes in it. The refill's records then wait for their host.
A block still has at most seven variants. With a right summary it takes eight separate rounds of damage to fill them.

A node that needs a variant, and has no room even in the repairs' half of the reserve, cannot be helped. The disk writes whole blocks, so to put the record in place would overwrite a neighbour that may yet read right. Like any second copy, it waits for room.

## Test

`DamagedCopies.*` and `HalfRefilledCopy.*` failed without the fix. The review's `one_copy_in_small_pool.py` now passes, with two nodes and with three.
The seed no longer runs the same way, so `HalfRefilledCopy` scripts its case.
`DamagedCopies.TheyAreMendedWhileTheirHostIsDown`, `Scrubbing.TwoCopiesThatAreBadInDifferentBytesOfABlockMendEachOther` and `ScrubbingAPoolOfTwo.*` failed without the splicing. The review's script still passes with two nodes.
`DamagedCopies.SoAreTwoThatAreAlsoWrongInTheSameByte` failed without the variants. `TheGoodRecordsOfBothOutlastEveryDiskWhileTheirHostIsDown` and `Variants.*` go on to lose each disk in turn.
`HalfRefilledCopy.BothGetTwoCopiesWhileTheirHostIsDown` and `ARecordThatOnlyItHasOutlastsItsDiskAlthoughTheNewOneIsLost` fail without the records of another generation.
`HalfRefilledCopy.ItIsReplacedWhileItsHostIsDownAlthoughTheNewRecordIsLost` and six tests of `GoodRecords` fail without the last two changes. One of those fails if the outdated node gives up a record that it misreads, and one if it does not put in its records.
`GoodRecords.GetTwoCopiesBesideAMissedRefillAndOneThatIsBadInBoth` failed until the extent was kept.
`GoodRecords.OrBesideAMissedRefillAndABadSlot`, `.OrIfTheLaterCopyHasLostAllSlotsAndARecord`, `.OrIfBothHaveLostARecordBesideTheSummary` and `.TheFormerBlocksGoOnceTheSummaryReadsRight` fail without the variants of a former generation.
`.AForgeryWithoutTheSummaryCostsNoRecordAndNoSlot` has the liar. `.OrIfEachHasOneThatTheOtherLacks` has a pool without room, and is expected to fail.
`WaitingRepair.OfAnOutdatedCopyWithAVariantEndsWithoutAThirdNode` was an expected failure until those variants stayed. `PackedBesideAMissedRefill` has the packed copies.
`WaitingRepair.BesideADamagedSummaryEndsWithoutAThirdNode` shows the open case, as an expected failure.
A script with a real host and a half-refilled copy in a full pool was run with 25 seeds, and the new record outlasted the later copy's disk in 22. In two the outdated node had no room, and in one the script found no fitting segment. It is not kept, since it depends on its seed.

## Cost

A damaged segment is written once more. One with a lost record is read again every few seconds until that page is freed. The credit and a read have a new field each.
A variant takes one extent, which counts as its owner's, and a read of a bad record takes one more call for each combination. The disk format and a read have new fields.
A copy that joins an outdated one takes up to twice its room there until its host runs, and the disk format has a field for the former generation.
Each check of a damaged copy now hashes its records up to three times.
Each try at a splice passes the 32-bit checksum by chance once in 2^32. The check of [N861](861-n861-a-forged-block-replaces-a-damaged-one.md) keeps such a block from costing a good record.

## What failed

Nothing.

## Attack

**A node that was down held the rescue up.** It might have had a whole copy, so no read of a bad place ended as lost, and no good record moved. The records of a copy without a partner now move all the same.
A half-refilled copy is still dropped only after every node has answered. `DamagedCopies.ANodeThatIsDownHoldsNoGoodRecordBack` failed before.

**Nothing was mended while the host was down,** although the pool promises a second copy then too. The splicing mends that.

**Two nodes that could not read the same block kept each other checking it,** without a pause. That is mended as [N860](860-n860-two-nodes-keep-each-other-checking.md).

**A pool node that was broken into could forge a block** with the right checksum. That is mended as [N861](861-n861-a-forged-block-replaces-a-damaged-one.md).

**If some byte is wrong in both copies,** no splice has the right checksum, and they waited for their host. The variants mend that.

The variants were run on real processes, in pools of two and three, under load and kills, with the host up or down. Both copies of 40 blocks were damaged in each round, some in the same byte, and a pool disk was then emptied.
No read was wrong, and no more pages were lost than records had been hit in both copies. The records of another generation mended a block only four times in these runs, so that path was mostly read.
With 250 to 300 blocks bad in both copies of a full pool, the room for variants ran out, and writes within the quota were refused, as they were before the variants. Once the lost pages were trimmed, writes went on and everything had two copies. That is [N812](812-n812-lost-pages-freeze-dead-space.md).
The planted bug `outdated-drop-takes-every-copy` was missed at one commit and caught at a later one, with no change to it or its test.

These were run, and held: power losses of the host around the rescue, and a half-refilled copy that misreads for 30 s a record which only it has. Both are tests now.
The planted bugs `bad-block-is-copied-as-zeros` and `copy-that-missed-a-refill-counts` are still caught, although the host now rewrites damaged segments and the nodes splice.

A slot that damage had turned into zeros could cost a page. That is mended as [N763](763-n763-a-zeroed-slot-passes-for-half-a-refill.md).

An independent tester ran the replacement by a copy with holes on real processes, in a pool of two whose host was down. One node came back on a disk from before many refills, and the other had 42 bad places, 12 of them in blocks that only it had.
Without the change 0.6 MB kept one copy. With it none did, in four runs, two of them with 15 kills of the nodes. The later copy's disk was then emptied. No read was wrong, and at most 11 pages were lost.
Three runs under load, with bad blocks, old disks and kills, broke no promise. The keeping of an outdated copy's bad extent was not aimed at. Nothing was found.

The variants of a former generation were run on real processes, in a full pool of two whose host was down. One node came back on a disk from before some 260 slots were refilled, and eight of those slots were damaged on the other, whose disk was later emptied.
Before the change 4.3 MB kept one copy, and 78 pages were lost. With it nothing kept one copy and no page was lost, in two runs, one of them with eight kills of the nodes.

A random script in the simulator put one segment through missed refills, misreads that pass, flipped bits, restarts and lost disks, in pools of two and three, some with unlike extents. After each step, a record that some node could serve had to be there still.
In over 1,000 runs, with over 2,000 such joins, none was lost, and `status` hid no single copy. About one run in 70 ended with single copies. In two of those that were looked at, the copies had different generations, which fits the open case. In four, both nodes had every good record but no right summary. The script is not kept.

Only read, and not shown:

- The pages that were found in the page tables are remembered for a generation. A page that is still [departing](533-l13-pages-shown-in-the-pool-are-lost.md) at that moment is left out, and is not rescued until the host restarts.
- If both disks fail to keep the spliced block, it is thrown away, and no third node is given it.
