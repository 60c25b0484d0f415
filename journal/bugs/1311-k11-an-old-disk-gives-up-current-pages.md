# K11: A host on an old disk gives up local pages that are still current

Known since release 0.1.0.

## How it shows

A host's disk goes back while its guests run. The recovery forgets every local page, even those of a paged guest that has changed none since.

## Cause

The ledger has one counter for the whole disk, so it cannot say which pages a missing commit changed. For a swap disk nothing else can, since an overwrite of a local page leaves only that counter on other machines. A paged guest could, because it knows its pages' versions.

## Fix

None yet.

## Test

`DoubtedPages.AnOldDiskKeepsThoseOfAPagedGuestThatHasChangedNone` is expected to fail.

## What was considered

Only on paper: a recovery keeps the local entries of memory VMs wherever the catalog has none. The guest's check makes that safe against stale pages, but it needs more than a filter:

- The old disk may hold the pages of an earlier guest of that VM. A recovery reads one record to learn whose all of them are, and no guest may be offered another's. So each kept record must bear the present guest's mark.
- Dead pages that are kept could take the VM over its quota until its guest attaches.
- `forget_pages` drops every VM in one change. Keeping some pages while the rest become lost needs a new kind of change, and so a new disk format, or a rewrite of the kept entries that is safe against a kill at each step.
- The ledger's rule 8 assumes that a recovered disk has no local pages.
