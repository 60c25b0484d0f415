# N670: An unchanged catalog seems to grow

Found by a test that failed during other work.

## How it showed

The fix of S3 made a test build its large catalog from entries that a host could send. A full pool node that had restarted then refused the very catalog that it held.

## Cause

A node estimated an update's size with two bytes more than the encoding for each entry. For an entry of 128 bytes or more, the right figure is one. Beyond 1,024 such entries the error exceeded the 1 KiB by which a catalog may grow on a full node.

## Fix

The estimate uses each entry's real heading.

## Test

`Granting.ANodeFullOfTinySegmentsTakesTheLargestCatalogWholeAgainAndRestarts`, which fails without the fix.

## Cost

None.

## What failed

Nothing.

## Attack

Read only: the estimate against the encoding, for entries below and above 128 bytes. No break was found. A flood of catalogs is under [S3](553-s3-one-hosts-key-aborts-pool-nodes.md).
