# K102: A migration waits for a target that cannot save its swap disk

Suspected by a reviewer (a model) of the fix for [N775](775-n775-a-guest-stays-paused-after-an-outage.md), and then reproduced with two real QEMUs.

## How it showed

Once the mirror was ready, the target's host lost the pool and etcd. The source's next write got no answer in the 120 s that it was watched.

## Cause

A running guest's writes wait out an outage. The target took its guest for running as soon as each byte of the disk had been written once.

## Fix

The process that checks the migration keeps a lock on the disk's guard until the guest has arrived. Meanwhile a write that times out is refused, which fails the copy. The lock outlasts a restart of the daemon.

## Test

`UnsavedCopy.test_the_copy_fails_and_does_not_wait` failed before the fix. Its sibling shows that writes wait again after the arrival.

## Cost

An outage that outlasts the write timeout fails such a migration, where it used to delay it.

By reading: a member of `guest_group` that locks another's guard before the first write after a restart of the daemon gets that guest paused in an outage, where it would have waited.
