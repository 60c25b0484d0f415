# N2047: One damaged pool page holds up a recovery

Found by an independent tester (a model) of the fix for N1973, on real processes.

## How it showed

A paged guest's lowest pool page was damaged in both copies, and some 550 others were good. The host returned on an old disk. After 60 s it served no VM, and offered `discard-pages`, which would have deleted them all (2 runs of 2).

## Cause

The recovery drew a page number, and read the next pool page from there. In a large VM with its pages close together, that was nearly always the lowest.

## Fix

It reads the pool pages in turn, and offers the order only once each has been found damaged.

## Test

`KeptPages.test_damage_to_the_first_later_pool_pages_needs_no_order`, and the tester's script.

## Cost

The host waits for one failed read of each damaged page before the first good one.

## Since

[2400](../2400-the-guest-chooses.md) removed this search.
