# N1555: An interrupted recovery forgets that its disk had forked

Found by reading, and repeated in a unit test of the verdict. It was not played on processes.

## How it showed

Two copies of a disk had both served in one incarnation. The one that had got further began a recovery, which was cut short. After its second start, the other copy was judged current without an order, although it lacked the first one's writes.

## Cause

Such a recovery names no last change, so that neither copy can come back unasked. But its first commit replaces the timeline that showed the fork. The second start therefore named the ledger's last change, which is the other copy's.

## Fix

That first commit also says that the last change is unknown. A recovery that finds this on its disk keeps it.

## Test

`Verdict.NorDoesARecoveryFromAForkThoughItIsCutShort` fails without the fix.

## Cost

None beyond that of a recovery that is not interrupted.
