# N1981: A full node never mends a packed copy

Found by an independent tester (a model) of the pool's fixes, on real processes, with the pages' host down. It came with the fix for X17.

## How it showed

On a node that repairs had filled, bad blocks of packed copies stayed bad beside a good partner (2 runs of 2).

## Cause

Packing uses only variants that are on the disk, and those are admitted as repairs, which have no room.

## Fix

Packing takes the peers' versions of each hole from memory, from the very check that found the hole. So it needs no variant, only the room that any packing has.

## Test

`PackedDamage.IsMendedOnANodeThatRepairsHaveFilled` was the expected failure. The tester's script now passes.

## Cost

None.
