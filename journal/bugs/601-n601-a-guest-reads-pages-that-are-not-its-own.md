# N601: A memory guest reads an earlier guest's pages, or an old disk's

Found by a developer who followed up a suspicion of the outside review.

## How it showed

An outside review suspected the first case, and we reproduced both in the simulator.

- A new guest sets a page's saved bit in its notes, before or after it attaches, and faults on the page. It gets its predecessor's contents.
- A guest lives on while its host loses the rollback marker and starts on a disk from a moment ago. It reads older contents of its own pages.

## Cause

The saved bits alone decided what a hole holds. The guest can write them, and they say neither whose page is stored nor how recent it is.

## Fix

The journal names the guest that a VM's pages belong to, by a random id, and counts its swap-outs. The guest's notes hold the same *claim*, and the count is noted before a page is given up.
A pager reads and stores nothing for a guest until its id is the journal's, and its count is no higher. So the guest is its own rollback marker, and needs no record on another machine.

Otherwise all of the VM's pages are freed, and only then does the guest get a new claim. It runs meanwhile, within its resident limit. If it asks for a page that it calls saved, it is stopped.

A recovery proves its pages current, but does not learn the id. So a claim carries an HMAC of the id, and after a recovery the first guest with a right one is taken at its word.
That keeps out every new guest. Two guests that this VM has both accepted, and a rollback that the guest was away for, are the subject of [N602](602-n602-a-recovery-forgets-whose-pages-it-has.md).

## Test

`MemoryGuestsDisk.*` and `NewGuest.GetsNoPageOfAnEarlierOneWhateverItsNotesSay`, in `lab/sim/run/old_disk_test.cc`. The latter, and `PageVersions.AnOldDiskThatNoOtherNodeCanTellOffersNoStalePage`, fail without the fix.
The other two show that a guest runs on while its host reaches nobody, and keeps its pages when only the marker is lost. Seeds now lose the marker under living guests too, and object if a guest is refused without cause.

## Cost

About 25 bytes of journal for each guest in each commit. A new guest in a VM whose earlier pages are in an unreachable pool cannot swap out until the pool is back. `HostChange` has one more field.

## What failed

Nothing was built and given up. Clearing a new guest's bits as it attaches would not do, since it can set them again.

## Attack

Run: a guest that outlives the rollback marker was accepted by a copy of a recovered disk from before it had attached. Mended: [N603](603-n603-an-early-copy-of-a-recovered-disk.md).
Only read, and nothing found: pages that are evicted unchanged or as zeros, and a guest that was away while its host ran on another disk.
