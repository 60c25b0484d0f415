# X17: A stopped host's dead records block second copies

Found by an independent tester (a model) of the pool. Fixed, but for records that their host has had no chance to release. What is left is a wait for a second copy.

## How it showed

A host freed 44% of its pages and stopped. One of three pool nodes died. About 70 MiB stayed on one copy, although two copies of all live pages needed 208 of 256 MiB.
The next lost disk took about a quarter of another host's pages. Nobody overbooked.

## Cause

Nodes keep and copy whole segments. Only the owner reclaims dead records, and in a roomy pool it waits until half of its bytes are dead.

## Fix

**A host says which slots are dead for good, while it runs.** Each second it looks for segments of which a further sixteenth has died. It waits for all that the drop of a whole segment needs, and sends each holder a signed *release*, with the slots that it may still need. The node journals that, and passes it on with a copy.

A swap disk's free is answered only after such a round, once a 32nd of the host's pool bytes has died since the last. It waits for 0.5 s at most.
Holders also pass releases to each other ([N1982](1982-n1982-a-whole-copy-without-its-release.md)), and a full node keeps them in an eighth of its reserve.

**A node that is short of room packs such copies.** It writes the summary and the needed records to new extents, reads them back, and only then gives up the former ones. Offsets and block checksums stay those of the whole segment, so reads, the scrub and variants work as before.
A receiver refuses a copy that omits a record without the owner's signature. [The pool's README](../../src/pool/README.md#while-the-owner-is-down) has the rules.

**What is left.** These records keep their room until their host runs, and has made a change:

- those that are overwritten in its last second, or its last five if a paged guest frees them, or while it lacks a majority of its witnesses;
- those of a host that runs 0.2.0, or that spares its segments after a reboot ([Z17](1217-z17-a-rebooted-host-keeps-dead-segments.md)).

## Why the rest is a wait

After the first pool node dies, every page still reads right from its other copy. What waits is repair, which has no room, and `status` shows that as SINGLE_COPIES. It ends when the host or the dead node returns, or a node is added.
A page is lost only if its second disk is destroyed during that wait. No copy then survives, which is the fault model's first exception, and the read is an error.

Nor is there evidence that a node could have asked for. Only the stopped host can say that a record is dead for good, as the first point under "What failed" shows. A node that guessed could turn this wait into a loss.

## Test

`StoppedHost.ItsFreedPagesGiveWayToSecondCopies` plays the tester's case in the simulator, and reads every page after the second lost disk.
In `HostThatDiesAtOnce` the host dies as soon as its last free is answered. `.ItsLastFreesGiveWayToSecondCopies` was an expected failure, and `.SoDoThoseOfAPagedGuest` is one.
`DeadRecords` was the expected failure. Its owner now sends releases, as a host does.
`Packing` and `UnlikeCopies` have restarts, refills, forgeries, damage and drains. `Releases` has the hosts that must send none.

## Cost

Disk 8 and protocol 7 have new fields. A release takes a signature, and about 100 bytes and a bit for each slot in each holder's journal. A host whose pool pages are dying commits, and makes a catalog, up to once more each second.
A packed copy is written once by each node that packs it, and once more by its host when that returns. A large free takes up to 0.5 s longer. A bad block in it is mended by writing all of it anew, which needs room.

## What failed

Early rounds for a paged guest's large frees were built and undone: they cut short the batches of its catalogs, which `PageVersions.DeadPoolPagesAreReportedInBatches` demands.

These were rejected on paper.

- Going by the catalog, which would leave no window. A catalog omits slots that are needed again: a page in doubt may return to its former record, a rebooted host frees guests that may live on at its original, and a replaced daemon can still reach a minority ([N914](914-n914-a-replaced-daemon-deletes-pool-pages.md)). No node can tell those cases.
- Freeing extents that hold only dead records. Scattered frees leave few of them: under 4% if 44% of the records die at random.
- Compacting sooner on the host. It costs wear in every roomy pool, and leaves a longer window.
- Letting a node refill or merge segments. Only the owner can make a slot or sign a generation.
- Refilling a packed copy. Its dead bytes would then differ from its partner's within one generation, and the two could not mend each other.
