# N1507: A forced removal kills a guest that has detached its swap disk

Found by an independent tester (a model) of the fix for [Y4](1104-y4-forced-removal-leaves-qemu-hanging.md), which caused it.

## How it showed

A domain ran `swapoff`, and its disk was detached. `vm rm --force` then killed it, in three runs of three, although the command had spoken only of cutting the guest off.

## Cause

The removal killed the last hypervisor that had opened the disk, whether or not it still had it open.

## Fix

It spares one that is neither connected, nor was when an earlier daemon ended. The refusal and the help now say that `--force` ends QEMU.

## Test

`SwapDiskHolder.test_but_not_once_it_has_closed_the_disk` fails without the fix.

## Cost

A QEMU that closes the disk without having used it since a restart of the daemon tells nobody. `--force` ends that one, as it says.
