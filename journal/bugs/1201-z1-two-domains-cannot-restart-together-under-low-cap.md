# Z1: Two domains cannot restart together under a low cap

Found by an independent tester (a model).

## How it showed

Two domains with minimums of 36 MiB ran under a cap of 60. Both ended, and started again. The second was refused.

## Cause

`Reservation::set` forgets every guest that has just ended whenever any reservation grows, also when a guest only takes back its own.

## Fix

They are forgotten only when a reservation grows beyond what its guest has just had.

## Test

`GuestsThatEndedTogether.BothRestart` fails without the fix. Its three neighbours show that any other growth still takes the room. The case above, on real QEMUs, and the tester's script pass.

## Cost

None.
