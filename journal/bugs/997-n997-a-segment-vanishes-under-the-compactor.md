# N997: A host crashes if a segment goes while the compactor looks at it

Found by fresh seeds of the simulator.

## How it showed

Seeds 40014411 and 40018729 on 19051c8f, 2 of 23,000, end with `std::out_of_range` in a host. A real daemon would stop and be restarted. It was not shown on real processes.

## Cause

`Compactor::find_owners` looks a segment up by its name, and throws if it is gone. By reading, the caller that empties a half-refilled copy waits before that call, and the segment can be dropped meanwhile. That lookup came with a fix for [L14](534-l14-damaged-copies-are-never-mended.md).

## Fix

None yet. `find_owners` should return an error if the segment is gone. It was found too late for the whole of `make test` to run on a change.

## Test

None. `tierswap sim --seeds 40014411` shows it, until the random stream shifts.

## Cost

None.

## What failed

Nothing was tried.

## Attack

There is no fix to attack.
