# N912: A pool node that moves erases its own report of a drain

Found by the simulator's random seeds.

## How it showed

In one of 750 seeds. etcd had forgotten a drain, and the two nodes that stayed had reported it. Both were then started on other machines, with empty disks. They waited for the drained node for good.

## Cause

A node whose address has changed writes its record before it has journalled what the records say. So it replaced its report with none.

## Fix

A node that knows of no drain leaves the reports in its record as they are.

## Test

`ReportOfADrain.OutlastsItsMakersMoveToAnEmptyDiskAtAnotherAddress` fails without the fix. The seed passes with it.

## Cost

None.

## What failed

Nothing.

## Attack

Run on real processes, in a pool of four: etcd forgot a drain, and one node that had reported it came back on an empty disk at another address. It caught up, `pool rm` needed no `--force`, and every page was right.
That shows no new harm, but not the fix itself, since the other reports were enough. The move of all reporters was only read. Nothing was found.
