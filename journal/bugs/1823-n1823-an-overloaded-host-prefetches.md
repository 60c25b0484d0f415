# N1823: An overloaded host prefetches

Found by a unit test, after another change had shifted the simulator's random stream.

## How it showed

With over 5,000 writes waiting for room, the host prefetched 15 pages. A trace showed that it called itself not overloaded twice, for 200 ms each.

## Cause

Writes wait either in the pacer or in the queue, and each had a clock of its own. When they had been in the queue for 50 ms, the pacer's clock began again, and the queue's had not got far enough.

## Fix

Any write that begins to wait prolongs an overload by 50 ms.

## Test

`Overload.OptionalWorkStopsFirstAndAllIsWellFiveSecondsAfterThePressure` fails without the fix. It meets such a moment only by its random stream.

## Cost

Optional work may resume slightly later.
