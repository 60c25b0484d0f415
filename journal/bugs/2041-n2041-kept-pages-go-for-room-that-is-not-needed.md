# N2041: An old disk gives up pages for room that it does not need

Found by an independent tester (a model) of the promises, on real processes.

## How it showed

A host had seven times its NVM in the pool, and returned on a copy of its disk that lacked one write of a neighbour. Its idle paged guest lost 6 to 27 local pages, and was stopped (4 runs of 4).

## Cause

The recovery made room to index the pool's pages before it took any, by an upper bound. That bound was too high by more than the journal's spare room, although this very disk had indexed the same pages. This is a gap in the fix for K11.

## Fix

It now makes room for 16 segments at a time, beside the index's true size. Kept pages that pool pages have displaced by then no longer count either.

That left a host which has put far more into the pool since the copy, while nearly every extent of the copy has a kept page. It gave up the emptiest extents by itself. It now waits, and deletes nothing. The right disk or a larger `nvm` keeps every page, and `discard-pages` gives up as many local ones as the index needs.

It does not wait if the host last ran in another boot. A reboot has ended the guests, and `--take-over` says that a move gives those pages up.

## Test

The tester's script passes. `GuestOnAnOldDisk.KeepsEveryPageBesideThePoolPagesThatItsDiskHadIndexed` fails without the first fix, and `OldDiskBesideALaterVm.GivesUpNoPageWithoutAnOrder` without the second. `FullOldDisk` follows the advice on real processes. `OldDiskBesideALaterVm.NorWhileTheyRun` shows the wait, and is expected to fail.

## Cost

All of that host's guests wait for an operator, where some were stopped before.

## Since

The recovery first moves kept records together, which turns the disk's spare room into free extents; see [2400](../2400-the-guest-chooses.md). [N2405](2405-n2405-kept-pages-go-before-the-pool-displaces-others.md) frees more. On a disk of 1 MiB, 1,600 more pool pages now need no order, and 2,200 still do (simulated).

## Left to try

Nothing for the loss. The wait stays where the index has grown by more than the disk had spare. To end it, guests would have to attach during the recovery, and say which pages are dead.
