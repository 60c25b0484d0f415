# N705: A write is refused while a catalog's parts get through

Found by a developer, while working on another fix.

## How it showed

In one seed a write was refused in a healthy pool. One catalog had been late, so the host sent the next to another pair, whole and in twenty parts. Each was acknowledged, but together they took longer than the write's timeout.

## Cause

An attempt that is only late is no reason to refuse a write. But the host forgot that this was all that had happened as soon as the first part of the next attempt was acknowledged, and the timeout ran on.

## Fix

It forgets that only when a catalog is complete, or when an attempt really fails.

## Test

`CatalogInParts.NoWriteIsRefusedWhileTheyGoToAnotherPair`, which fails without the fix. The seed passes.

## Cost

None.

## What failed

Nothing. The same parts after an attempt that has really failed, as when a node is down, still do not count as progress. Counting them would let a catalog whose last part is always refused keep a write waiting for ever.

## Attack

Read only. A part that really fails clears the mark, and it holds only while both nodes answer pings, so a refused last part keeps no write waiting for ever. No break was found.
