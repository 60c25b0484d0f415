# N1511: A misread record of a move is given up for a bad one

Found by an independent reviewer (a model), by reading the code at c7a19e5d.

## How it showed

Only in the simulator. The last commit before a start moved a page. One of its two records was damaged, and the other was misread for a while. The host kept the damaged one, and the page was lost.

## Cause

Three quick reads with wrong bytes counted as proof of damage, and the other record was then taken without having read right.

## Fix

The page stays in doubt, with both records kept, until one of them reads right from the device. A page that was just promoted still returns to its pool copy without reading that again.

## Test

`DamagedDisk.NorIsEitherRecordOfAMoveGivenUpWhileBothAreMisread`, which fails with the planted bug `doubt-ends-on-an-unchecked-record`.

## Cost

While any page is in doubt, its host reads only through its loop, which is slower. If both records are bad for good, that lasts until the page is freed or overwritten.
