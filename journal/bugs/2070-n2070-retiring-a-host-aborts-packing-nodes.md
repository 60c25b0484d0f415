# N2070: Retiring a host aborts the pool nodes that are packing its copies

Found by an independent tester (a model) of the pool, on real processes. It came with the fix for X17.

## How it showed

`host rm --force` of a dead host, in a pool that was short of room, aborted up to two of three nodes in 3 of 8 attempts: "a retired host's segments are dropped first". One simulator seed in 1,000 showed it too.

## Cause

A copy that is being packed counts its new extents as its owner's until they have been read back. The retirement waited for only one commit before it deleted that owner's account.

## Fix

It waits until the owner uses no space.

## Test

`Packing.OutlastsTheRetirementOfTheCopysOwner`.

## Cost

None.
