# N744: A recovery meets the pages of a VM that nothing lists

Found by the simulator's random seeds.

## How it showed

In about one of 600 seeds of `tierswap sim --mixed`. A host's disk went back, and etcd was restored three times. No pool disk was lost. The recovery then waited for an operator, because the pool held pages of one VM that neither etcd nor the manifest listed.

## Cause

That VM was being removed. The pool had the manifest without it, but not yet the catalog without its pages, and etcd was restored from before the VM was added.
A record names its VM only by id, so the recovery could not tell it from a VM that was added after the manifest.

## Fix

A manifest also has the ids of the last 64 VMs that the host has removed, as records that are marked as removed. A recovery passes over their pages.

The first fix kept those ids only in memory, so the wait was back if the daemon restarted after the removal, and its first manifest reached the pool before any catalog without those pages. The index now keeps them, and its checkpoints have them.

## Test

`ForgottenRemoval.KeepsNoRecoveryWaiting` fails without the fix, in four of its six runs. `NorIfTheHostHasRestartedSince` fails with only the first fix. `IndexTest.RemembersItsLastRemovalsThroughACheckpoint` covers the checkpoints. The first seed was traced with a debugger, but runs differently on the present code.

## Cost

Up to 1 KiB of a manifest, and half as much of a checkpoint.

## What failed

On paper: taking every unknown VM for removed if the manifest is of a later epoch than the catalog. That deletes on an inference, which an old disk that an operator has trusted makes false.

## Attack

The second fix was read, and its simulator tests were run. A VM that a recovery brings back leaves the list, and a checkpoint keeps an unfinished removal. Nothing was found, and nothing was run with real processes.

Run against the first, with six seeds: a second loss of the host's disk 3 s after the first, with etcd lacking the removal or restored to list the VM. The VM stayed removed, and no recovery waited.
Read: only `merge_vms` and `shows_removed` look at the new records. Read, and not shown: the wait is back after more than 64 removals without a catalog.
