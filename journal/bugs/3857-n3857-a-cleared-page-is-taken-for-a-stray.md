# N3857: A page that the guest has cleared gets its old contents back

Found by an independent tester (a model), in the fix of [G1](3500-g1-a-scanner-zeroes-swapped-pages.md). No release had it. Fixed.

## How it showed

A scanner read the RAM of four guests during a reload of their daemon. Within three reloads, a page that a guest had cleared read as its earlier version, and `status` was healthy.

## Cause

Beside strays, a new daemon took any page for one that was flagged as present, saved, all zeros and unmapped. We had judged on paper that a guest's own page could hardly be all four. But an installed page keeps its saved bit for up to 50 ms, guests clear pages that they reuse, and the pager unmaps whole blocks. A page table that could not be read also counted as "unmapped".

## Fix

The notes now list the pages that are being installed or discarded at this instant (`pager/transits.h`). Any other flagged page is the guest's own. If one in transit is all zeros and the page table cannot be read, the guest is stopped by name.

Clearing the saved bit within the install was rejected: only the loop may change that bit.

## Test

`StrayPages.DoNotIncludeAPageThatTheGuestHasCleared`.

## Cost

One compare-and-swap and one store for each install and each punch.

## What is left

A wrong guess now takes a daemon that is killed within the very system call that installs the page, a guest that clears it and then has it unmapped, and a scan before the next daemon attaches.

A daemon of 0.4.0 notes no transits. If one is killed within an install, and a scan follows before the upgrade, that stray passes for the guest's own page. That is G1 as that release has it, and an independent reviewer (a model) pointed it out.
