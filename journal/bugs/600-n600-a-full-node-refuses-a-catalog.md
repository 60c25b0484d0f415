# N600: A full pool node refuses a catalog of the size that it holds

Found by a test that failed during other work.

## How it showed

`CatalogParts.ReplaceACatalogOnAFullNodeButDoNotEnlargeIt` failed once commits took two syncs ([503](503-w3-an-acknowledged-commit-undone.md)). It had passed by the luck of its timing.

## Cause

A node remembers how large a catalog it found room for, and lets the owner replace it with one of that size. It measured the draft as applied, but answered each part before applying it.
So a catalog whose parts came quickly counted as only its last few: 292 bytes of 7,415.

## Fix

Every part is answered only once it is applied.

## Test

The test above, unchanged. It fails without the fix.

## Cost

A catalog in several parts waits for one commit for each.

## What failed

Nothing.

## Attack

Only read, and nothing found.
