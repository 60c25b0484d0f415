# N3753: A restored root makes a recovery take its guests for dead

Suspected by an independent tester (a model) from reading, and repeated in the simulator.

## How it showed

A host rebooted and served, and etcd went back to before that reboot. The daemon then restarted on a full, old copy of its disk, and gave up its paged guests' local pages without an order.

## Cause

One flag said both that a lease may still run and that the guests have ended. Any head from another boot set it, also the restored root's. That errs on the safe side for the lease, but not for the pages.

## Fix

The guests count as living if the highest head is from this boot.

## Test

`OldDiskBesideALaterVm.NeedsOneThoughEtcdHasGoneBackToBeforeTheLastReboot`.

## Cost

None.
