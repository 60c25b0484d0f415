# N2040: A later guest's lost pages are said to be zeros

Found by the simulator, in seed 3000502.

## How it showed

A host started on an empty disk, where a paged VM got a new guest, which swapped out. The host's own disk came back. The index then called one of the new guest's pages zeros, although it was lost.

The pager installs no page without its version, so a real guest is stopped in either case.

## Cause

The recovery had kept the earlier guest's pages. When the later one attached, they were freed, and with them the whole VM. This is a gap in the fix for K11.

## Fix

Those pages become lost, and the others stay so.

## Test

`GuestOnAnOldDisk.FindsItsPagesLostAndNotZerosWhereTheGuestBeforeItHadSome` fails without the fix.

## Cost

None.

## Since

Seed 7000051 showed it too, and passes. With [2400](../2400-the-guest-chooses.md), the earlier guest's records stay until the later one frees or overwrites those pages, and read as lost.
