# N941: A repair takes the reserve first, and writes are refused

Found by an independent tester who attacked the fix of [N702](702-n702-a-host-takes-reserved-room.md). The bug is older than that fix.

## How it showed

On real processes, with honest nodes. Two hosts had reserved all of a pool of three. One was idle, and the other had used 93% of its quota. A pool node died, and its copies were repaired.
Every new write within the quota was then refused, although two fifths of the pool were free, and nothing was under way that would end it.

## Cause

A repair of last resort may use others' unused reservations and half of the reserve. The node booked it to the reserve first, and went on holding the reservations back.
A host pauses its uploads while a quarter of the reserve is in use, to let compaction give it back. This host had no garbage to compact.

## Fix

`Grants::admit` books such a repair to the unused reservations first, and to the reserve last. What a repair may use in all is the same.

## Test

`Granting.ARepairTakesUnusedReservationsBeforeTheReserve` and `Reservations.ARepairBesideAnUnusedReservationStopsNoWrites` fail without the fix. The tester's run was repeated, and no write was refused.

## Cost

After such a repair, a node holds back up to a thirty-second of its space less for the hosts whose reservations are unused. They get it back as space is freed.

## What failed

Nothing.

## Attack

Another tester repeated the run on real processes, and no write was refused. The new booking was only read. Nothing was found.
