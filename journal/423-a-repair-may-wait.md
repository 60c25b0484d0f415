# A repair may wait

## The problem

[L14](bugs/534-l14-damaged-copies-are-never-mended.md) was still listed as a loss. In some states two pool nodes cannot restore a second copy by themselves, and a further fault can then cost pages. Two more holes had only been read.

## The two holes were real

| Hole | Effect | Now | Test that fails without it |
|---|---|---|---|
| A search of the page tables missed pages that were still departing, and was remembered | They stayed in a segment without a summary until the host restarted | The search is repeated while it lacks a current slot | `DamagedCopies.PagesThatWereStillDepartingLeaveASegmentThatHasNoSummary` |
| A spliced block that neither disk could keep was thrown away | A record with different bad bytes in each copy stayed unreadable | The right bytes go into a variant, in another extent | `GoodRecords.OneThatWasSplicedIsKeptAlthoughNeitherDiskCanKeepItsBlock` |

The guess had been that variants covered the second. They keep only records that some peer has right, and no peer has a spliced one.

## What is left

| State | How a record came to have one copy | Test in `WaitingRepair` |
|---|---|---|
| A node needs a variant, and has no room even in the repairs' reserve | Damage | `ForRoomCostsNoRecordAndEndsWithIt` |
| A block has seven variants | Damage | `BesideAsManyVariantsAsABlockMayHaveCostsNoRecord` |
| In a pool of two, an outdated copy has a variant beside a record that is bad in both | An old disk | `OfAnOutdatedCopyWithAVariantBesideALostRecordCostsNoOther` |
| The same, but the later copy's summary is damaged | An old disk | `OfAnOutdatedCopyWithAVariantBesideADamagedSummaryCostsNoRecord` |
| In a pool of two, the later copy's summary is damaged in three blocks | An old disk | None. It is refused by the same function as the last, before anything is changed |

The promise is that a page is never lost while one copy survives. The first exception of the fault model is that every copy is destroyed. A loss in these states falls under it:

1. **A fault destroyed the first copy.** A page moves to the pool only once both nodes have stored it. A refill that reached one node moves no page, so an outdated copy lacks a live record only if its disk went back.
2. **No node destroys the second.** A copy goes only if a catalog proves it dead, two other nodes have just read whole ones, a later copy has all its records, or its host has moved them. Each state above is a refusal to replace a copy, made so that no record is given up.
3. **The second is served.** A host asks every node, for every combination of variants. A record spans three blocks at most, so the limit of 512 cuts none off.
4. **The wait shows.** `status` counts the segment under single copies, and [`pool rm --force`](422-what-pool-rm-may-claim.md) refuses a running node that has such a record.

So the page is lost only if another fault destroys its last copy. The tests check the last three points across restarts of both nodes, with the host down.
The wait ends with room, in the first state, and with a third node in the next three: each good record then has two copies. Beside a damaged summary, `status` went on counting single copies after that. It errs on the safe side there, until the host writes the segment anew.

What gives way is our own promise that pool nodes restore every second copy without help. The test that demanded it of a pool without room was replaced by the first test above.

## Options that were not built

| Option | Why not |
|---|---|
| Write the missing record into its place, which needs no room | A disk writes whole blocks. That would destroy a neighbour that is bad in both copies now, and may read right again |
| Let variants use the compactions' reserve | Compaction is how a full pool gets room, and a larger reserve only moves the wait |
| More variants, or merging them | Each limit has a state beyond it, and eight rounds of damage to one block are needed to reach this one |
