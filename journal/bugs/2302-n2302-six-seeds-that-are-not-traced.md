# N2302: Six failing seeds that are not traced

Found by the simulator, in 43,500 fresh seeds on the code of 86098a6b. A third of them ran with `--mixed`.

## How it showed

| Seeds | Complaint |
|---|---|
| 4023153, 4027150, 4027310, 4039615 | A host waits for an order, since too many witnesses have left or lost their disks |
| 4038117 | A pool node keeps segments with one copy |
| 4038893 | A host stops, since it believes that another daemon has taken over |

None lost a page or gave a wrong one.

## Fix

None: **this is open.** Each may be a bug, or a right wait that the judge does not know. Replay them at that commit, since later changes shift every seed.

## Test

None yet.
