# C13: A drain waits for ever on dead records

Found by the outside review.

## How it showed

An outside review lost a few pages to bad blocks, freed them, and drained a node with a copy of their segments. The drain never ended, and `status` did not say why.

## Cause

A node gives up a copy only when two others have all of its blocks, and cannot know that the bad bytes are dead. It reported what it waited for, but `status` left that out.

## Fix

The host now writes a damaged segment anew as soon as all of its live records can be read ([L14](534-l14-damaged-copies-are-never-mended.md)). `DRAINING` says what the node waits for.

## Test

`DamagedCopies.ADrainEndsOnceTheLostPagesAreFreed` and `HealthTest.ADrainSaysWhatItWaitsFor` failed without the fixes. The review's `drain_never_ends.py` now passes.

## Cost

None beyond that of L14.

## What failed

Nothing.

## Attack

The review's case was run again, and passes. By reading: the drain still waits while the segment's host is down, and while a lost page has not been freed. `status` then says what it waits for.
