# Z11: Overwrites of local pages are refused after the pool died during a demotion

Found by an independent tester (a model), on real processes.

## How it showed

The pool dies between an upload and its catalog. `status` shows every page as local, and new pages are stored. But overwrites of some get ENOSPC, also after a restart.

## Cause

`Departures::cancel` ends a departure only once a catalog is published. Until then each overwrite of such a page is a drop, and only 768 fit etcd's root.

## Fix

Open in part. Two things are mended:

- A departure that no catalog has listed ends at once, without the pool. The host lists none while it knows the pool to be away, which it checks after the commit that begins them.
- A departing page takes one drop, however often it is overwritten. Before, one busy page could fill the root alone.

**What is left:** the pool fails while the catalog itself is in flight, and more than 768 of the pages that it lists are then overwritten. A recovery may find their copies, so each needs a drop. That lasts until two pool nodes answer, also if all have been retired.

## Test

`CutShortDemotion.HindersNoOverwriteIfNoCatalogHasListedIt` and `Departure.APageTakesOneDropHoweverOftenItIsOverwritten` fail without the fix. The tester's script now passes.
`RefusalBesideRoom.NoneForLocalPagesWhoseDemotionWasCutShort` is still expected to fail.

## Cost

None.

## What failed

Both on paper. To bound the listed departures by the root's room would allow a few hundred pages for each round to the witnesses, and take that room from overwrites of pool pages.
The root could void whole segments and refills instead. That needs a new format of etcd's records, a journal that knows each departure's slot, and a rule in the ledger's model. It is the fix left to try.
