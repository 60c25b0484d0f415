# L13: Pages that `status` shows in the pool are lost with the host's disk

Found by the outside review.

## How it showed

Two pool nodes took segments but no catalog, because one had been absent and etcd was down. 20 s after their move, `status` showed 2,700 pages in the pool. The host then lost its disk, and all of them.
Killing the pool nodes during a demotion did the same to a few hundred pages, in about one try of ten.

## Cause

A demotion switched its pages to the pool, and gave up their local records, as soon as two nodes had the segment. The catalog that lists them came afterwards, and nothing waited for it.
[343](../343-the-moment-after-a-move.md) had accepted that, taking it for a moment.

## Fix

The catalog comes first (`src/host/mover/departures.h`). A demotion uploads, journals its pages as *departing*, lists their copies, waits until two nodes have that catalog, and only then switches.

- A departing page is local, counts as local, and is read locally.
- A recovery may already find its copy. So a write or a free cancels its move, and waits for a catalog without it. The cleaner may move its record, but does not drop it as a swap-cache copy.
- A restart finds the departing pages in the journal, and cancels their moves. Without that record it would overwrite them while the pool still listed their former contents.
- A demotion whose catalog fails for a second is cancelled, and none begins while catalogs fail.

A compaction still switches first. Its pages' former slots stay until a catalog lists the new ones, so a recovery finds them either way.

## Test

`Departure.*` in `lab/sim/run/departure_test.cc` cuts the host off as the catalog of a demotion leaves. `EveryPageThatCountsAsInThePoolOutlastsTheDisk` fails without the fix.
Every seed now checks each demotion against the catalogs that it has seen on the wire, and the audit believes every count of pool pages.
`moment_after_a_move.py crash` passes. With `barred` the writes that find no room are now refused, 16 in each 10 s, so the script outlasts its limit. Made to stop at the first refusal, it passes: no page is shown in the pool.

## Cost

A demotion takes one more commit and waits for one catalog, and each page adds about 6 bytes to the journal. Copying 24 MiB onto a host with 4 MiB of NVM took 1.6 s instead of 1.3 s, in one run on a busy machine.
An overwrite of a page in that last step waits for a catalog.
If the pool falls silent just then, changes to the pages of those demotions are refused until it is back: at most 32 MiB of records for a host. Before, the same pages were refused as pool pages, and could not be read either.
A host's journal has two new fields.

## What failed

Nothing was built and discarded. Switching first and keeping the local record beside the pool's would have needed a second location for each such page, in the journal and in the cleaner.

## Attack

No stale page was found, and no loss by departures themselves.

- Read: every caller that changes a page; two demotions of one page; a catalog in parts; a restart, a rollback and a replay from a checkpoint; the retirement and refill of a segment that pages are departing for.
- Run, and kept as `Departure.*`: a restart from a checkpoint, a VM's removal with and without a restart, and crashes and a lost disk among 16 writers (150 seeds once, 20 in the test).
  The first finds a stale page if checkpoints omit departures, which the earlier test of a restart does not. The last finds one if a write does not wait for its catalog.
- Run: `barred`, changed only to stop writing at the first refusal. It loses 2,710 pages with the former programs. Now no page is shown in the pool, and none is lost from there.
  In that state a host whose own NVM is full refuses new pages too, although two pool nodes answer. The promises now say so.
- Broken: a pool that turns slow had writes refused ([N662](662-n662-a-pool-that-turns-slow-causes-refusals.md), mended).
- Broken: a compaction still switches first. With L4's fix, a disk that was mislaid at that moment came back pointing into a segment that the run in between had deleted. That is N632.
- Read, not shown: a promotion takes its page out of the catalog while `status` still counts it in the pool. If the host loses its disk just then, the page is lost, as it would be once promoted.
  That lasts for one catalog and one commit, or, if the pool and etcd both fall silent just then, until one is back. That has since been shown and fixed as [N879](879-n879-a-leaving-page-counts-as-in-the-pool.md).

Promise 3 now also lets a change be refused if its page "was moving there when the pool fell silent". That refuses no page that was not refused before, when the same pages counted as in the pool.
It cannot be left out: the host does not know whether its last catalog arrived, and if it did, a recovery would undo the change.
