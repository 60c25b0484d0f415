# N1971: An old disk's stale pages displace the right disk's

Found by an independent tester (a model) of the fix for [K11](1311-k11-an-old-disk-gives-up-current-pages.md), on real processes.

## How it showed

A host ran on an old disk, where a neighbour's writes pushed the kept, stale pages into the pool. The right disk came back and recovered. It took those copies in place of its current local pages, and the guest was stopped. Release 0.2.0 gives up those local pages too.

## Cause

A copy in a segment that the disk did not know passed for the newer one.

## The first fixes

A local page stays if its version is later than the pool copy's. The first fix could tell that only within one run of the daemon, since each run counted from a random point.

That point now follows from a random seed of the run and the VM's id. The disk lists the seeds of its last 64 runs that changed anything, so it can order their versions. The pool's copy still wins if the disk does not know its run, as it must on a disk that is simply old.

This is a fix in part. It leaves a stale copy which release 0.2.0 wrote, which is over 64 such runs old, or which only a third disk has had. A tester showed the first on real processes (3 runs of 3).

## Fix

The recovery keeps both copies where their versions have no order, and the guest chooses; see [2400](../2400-the-guest-chooses.md). The seeds are gone.

## Test

`StaleCopiesInThePool.CostTheGuestNoPage` and the seeds of `N1971/ShuffledDisks` fail with only the first fixes. On real processes there are `KeptPages.test_the_right_disk_keeps_its_pages_after_a_neighbour_wrote_on_the_old_one` and `test_also_if_another_run_of_the_daemon_has_saved_them`.

## Cost

[N2403](2403-n2403-a-stopped-guests-contenders-fill-the-disk.md).

## What failed

These were rejected on paper.

- Demoting no kept page until its guest has confirmed it. A stopped guest would pin its share of local NVM.
- Keeping both copies until the guest chooses. The index has room for a few such pages, not for millions. That was true only of its fallbacks, and this became the fix.
- Putting the run's number into the version. That takes bits from what keeps two copies of a disk from issuing one version twice.
- Listing the seeds in the manifest, and letting the local page win against an unknown run. A run that was cut off from the pool would be missing there, so a disk that is simply old could lose current pool pages.

One was built and withdrawn: once a guest attached to a recovered VM, its pager freed each stored copy whose version differed from the noted one. That passed in the simulator, unless the guest was stopped throughout. But in its only run on real processes, the first test above lost a page. The cause was not traced.
