# K11: A host on an old disk gives up local pages that are still current

Known since release 0.1.0.

## How it showed

A host's disk goes back while its guests run. The recovery forgot every local page, even those of a paged guest that had changed none since.

## Cause

The ledger has one counter for the whole disk, so it cannot say which pages a missing commit changed. For a swap disk nothing else can, since an overwrite of a local page leaves only that counter on other machines. A paged guest could, because it knows its pages' versions.

## Fix

A recovery keeps the local pages of each memory VM that has a guest. Its first commit names those VMs, and forgets all else in the same step, so a recovery that is cut short keeps them too. That is a new field of disk format 8. A kept page may be stale, and the guest then refuses it, as it does a dead pool copy.

- The catalog's copy of a page wins, unless the old disk already knew that segment and has another version, or [has a later version](1971-n1971-demoted-stale-pages-displace-current-ones.md). The pool hears of a guest's dead copies only every 5 s.
- If the pool's pages bear another guest's mark, the kept ones are an earlier guest's, and go. Without pool pages, the VM is the old disk's guest's, and any other waits until they are freed. At first such a guest was refused instead, and 7 seeds of 1,000 failed with "refused its own pages".
- Kept pages go where they would leave the journal no room to index the pool's. [The guest chooses](1974-n1974-a-lower-quota-costs-needed-pages.md) which exceed a lower quota.
- A disk that release 0.1.0 wrote last keeps nothing, since that release's guests know no versions.

A swap disk's local pages are still given up, and no rule could keep one. Take two histories that differ only in which local page the missing commit overwrote. Both leave the same old disk and the same head. Sending each page's number with its head would not do either: a witness would have to keep them for as long as any copy of the disk exists, which is a second page table.

## Test

`GuestOnAnOldDisk` in `lab/sim/run/page_versions_test.cc` runs a guest through the pager. Five of its cases fail without the fix. `LeavesRoomToIndexThePoolPagesOfALaterVm` stopped the daemon with "the journal has no room left" when that guard was taken out. `GetsNoPageOfTheGuestBeforeIt` guards the marks. A tester then found N1970, N1971 and N1972, whose tests are in `tests/recovery/kept_pages_test.py`.

## Cost

Such a recovery makes one more pass over the page tables. It cannot tell which kept pages are dead, so those that it gives up for room may be current. If it is cut short, it forgets which segments the disk knew, and a dead pool copy can then displace a current page. Each of these is an error for the guest, as all were before.
