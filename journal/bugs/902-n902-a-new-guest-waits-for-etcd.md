# N902: A new memory guest waits for etcd

Found by an independent tester of the fix for [N617](617-n617-a-moment-old-disk-beside-an-empty-one.md), which caused it.

## How it showed

On real processes, in a pool of two without etcd. A memory guest with pool pages ends, and a new one starts in the same VM. It stood still at its resident limit until etcd was back, with local NVM three quarters empty.

## Cause

A new guest stores nothing until its predecessor's pages are freed ([N601](601-n601-a-guest-reads-pages-that-are-not-its-own.md)), and a free of a pool page had come to need a third record.

## Fix

While a guest is refused and no third record can be made, those pages are freed as soon as two pool nodes have a catalog without them. Before that, the journal passes them to a guest that does not exist, so their own is never accepted again on this disk.

If that catalog is lost without a trace, a recovery finds the earlier one, which lists only the predecessor's pages, as it last wrote them. Their records carry its mark, so the new guest is refused them.
No page of the new guest is missed that way: it moves to the pool only with a later catalog, which has its third record.

## Test

`NewGuestWithoutEtcd.SwapsOutAlthoughItsPredecessorHadPoolPages` fails without the fix. `IsRefusedThePagesThatALostCatalogHadFreed` then puts both pool disks back and empties the host's. In the tester's run the guest now goes on.

## Cost

None in safety. The guest waits for one catalog for each 512 pages that have any in the pool, and first up to 10 s if the host has not yet found that no third record can be made.
A page number that was moving to the pool when etcd stopped cannot be swapped out until a third record can be made.

A guest that was *running* still pays for N617, as that page records. It cannot swap out a changed page that has a pool copy, and stands still once it holds only such pages.

## What failed

On paper: accepting the new guest beside the old pages. It could not have swapped out any page with one of their numbers, and a recovery could no longer learn the guest from any one record.
And sparing a running guest the third record too: its old and new records have the same mark, so a recovery from the earlier catalog could give it a stale page.

## Attack

Run on real processes, in a pool of two without etcd and in one of three without etcd and a node. Eight new guests each followed one with pool pages, six of them while the host's daemon or a pool node was restarted.
Each went on within 15 s, and found all its pages right after another restart and the outage's end. The recovery from a lost catalog was only read. Nothing was found.
