# N2403: A stopped guest's contenders fill the disk

Found by the simulator, as a cost of [2400](../2400-the-guest-chooses.md).

## How it showed

A host returned on a full, old disk. A later run had saved each of its pages again, and the pool had those copies. The guest did not attach, and a neighbour's writes were refused although the pool had room.

## Cause

Only the guest knows which copies are current, so both stay. A contender cannot move to the pool, since a catalog lists one version of a page.

## Fix

Open. No page is lost, and the room comes back as soon as the guest attaches or ends. A guest attaches by itself unless its QEMU is stopped by a signal.

Dropping the contenders would be the guess of [N1971](1971-n1971-demoted-stale-pages-displace-current-ones.md) again. Left to try: a catalog that can list a contender.

## Test

`OldDiskFullOfContenders.AndBeforeThat` is expected to fail. `HasRoomOnceItsGuestHasAttached` shows the way out.
