# N746: A copy with a million holes stops a pool node

Found by reading, while fixing [L14](534-l14-damaged-copies-are-never-mended.md).

## How it showed

A pool node took a copy that named the same hole twice. A message has room for millions of holes, and the node goes through them all for each block of the copy. Without a right summary it also hashed each.
So whoever has the key of a node could keep another's loop busy for minutes with one message. A bad disk could not, since a node names each of its blocks once.

## Cause

Each hole had to be a block of some node, but nothing limited their number.

## Fix

The holes of a copy must ascend, and must not overlap. So there are 1,024 at most. A node checks that before it does anything else with them.
A replica query also lists holes, but the work for those was already bounded by their number plus the segment's size.

## Test

`GoodRecords.NoCopyHasAHoleTwice` fails without the fix.

## Cost

None.

## What failed

Nothing.

## Attack

Read, and no way round the check was found. An honest node lists its holes in ascending order, so none of its copies is refused. The runs for [L14](534-l14-damaged-copies-are-never-mended.md) sent many such copies. No liar was run beyond the test.
