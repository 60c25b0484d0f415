# K12: A power loss and a bad sector undo an acknowledged swap-out

Found by the simulator, in seed 191047.

## How it showed

A host lost power 24 ms after a paged guest's swap-out, and then could not read a sector of that commit. The whole commit was dropped as torn.

## Cause

As in [K5](1305-k5-a-deleted-marker-and-damage-cost-a-guest-its-pages.md): the power loss took the marker, which was the only proof of the sync.

## Fix

The same. The checker's allowance for this case is gone.

## Test

`UnsealedSwapOut.APowerLossAndABadSectorDoNotUndoIt`, which fails with the planted bug `swap-out-is-acknowledged-unsealed`.

## Cost

That of K5.
