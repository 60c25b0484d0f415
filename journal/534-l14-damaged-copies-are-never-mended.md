# L14: Two damaged copies are never mended in a small pool

## How it showed

An outside review gave both copies of a segment one wrong byte, in different records of one extent. In a pool of three they never got a second copy, and the next loss of a disk cost pages.
Seed 530000544 showed the same for a bad block beside a copy that was left in the middle of a refill.

## Cause

A pool node has one checksum for each extent, so it can neither merge two damaged copies nor tell which records matter. Each copy needed a partner of its own, and so four nodes.
The host emptied an outdated copy only if all of its slots were intact, and a half-refilled one has zeros in some.

## Fix

Nodes name their damaged copies in the owner's credit. The host's compactor takes each live record from whichever copy authenticates, and writes a new segment; the next catalog frees the old one.
A record that no node has stays where it is, and the others move without it if a copy has no partner. If no node has the summary either, the host finds the records in its page tables.
A half-refilled copy is dropped once everything readable has moved, and its summary lists no live record.

This needs the host to run. While it is down, such copies stay as they are in a pool of two or three, and `status` counts them as single.

## Test

`DamagedCopies.*` and `HalfRefilledCopy.*` failed without the fix. The review's `one_copy_in_small_pool.py` now passes, with two nodes and with three.
The seed no longer runs the same way, so `HalfRefilledCopy` scripts its case.

## Cost

A damaged segment is written once more. One with a lost record is read again every few seconds until that page is freed. The credit has a new field.

## What failed

Nothing.

## Attack

Not attacked yet.
