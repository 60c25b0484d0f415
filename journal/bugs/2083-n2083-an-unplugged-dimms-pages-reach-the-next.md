# N2083: An unplugged DIMM's pages reach the next one

Found by an independent tester (a model) of paged guests, with a real QEMU. It is new since 0.2.0.

## How it showed

A DIMM was ejected while its pages were coming back, and another was plugged in. The new one held the old one's pages, and QEMU was then ended: 4 runs of 4 on a slow drive, both with `vm unpage` and with plain prefetching, and 1 of 6 with no fault.

And after a guest was killed during `vm unpage`, the daemon read all its pages. For up to a minute its VM counted as in use, and its removal held up others' changes.

## Cause

So as not to block on a hung drive, the loop polled for an instant at which no work of the pager ran. Until then the pager went on, and began new work.

The next DIMM gets the same addresses, and Linux lets a userfaultfd fill whatever is registered there, even with another one.

## Fix

At a hang-up, the loop shuts the userfaultfd to every change, and waits for the calls that are under way (`Userfaultfd::leave_region`). Those wait for no drive. The next DIMM is mapped only after that same loop has given it a VM. So this needs nothing of the guest's library.

A closing `WorkerScope` also takes no new work.

## Test

`unplugged_dimm_test` failed before the fix. `WorkerScopeTest.AClosingOneTakesNoNewWork` covers the scope.

## Cost

A shared lock around each change through a userfaultfd. That was not measured.

## What failed

On paper: closing the scope at once. Its coroutines would go on as if the dropped work had been done, and a read in flight would still be installed.
