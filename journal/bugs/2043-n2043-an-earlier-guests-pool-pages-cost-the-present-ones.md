# N2043: An earlier guest's pool pages cost the present one its own

Found by an independent tester (a model) of the fix for N1971, on real processes.

## How it showed

A host started on an old disk with the pages of a VM's first guest, while the second was stopped. A neighbour's writes demoted those dead pages. The right disk came back, and gave up all 501 current pages of the second guest (3 runs of 3).

## Cause

Where the pool's pages and the kept ones were of two guests, the recovery took the pool's for the later.

## Fix

It goes by the order of their versions. If a pool page is earlier than a kept one, the pool's pages go instead.

## Test

`GuestOnAnOldDisk.KeepsItsPagesThoughThatDiskHasDemotedThoseOfTheGuestBeforeIt` fails without the fix.

## Cost

None.

## Since

With [2400](../2400-the-guest-chooses.md), neither guest's pages go until a guest attaches.
