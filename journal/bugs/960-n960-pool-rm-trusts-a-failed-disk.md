# N960: `pool rm` counts copies on a disk that has failed

Found by an independent tester of the operator's tools.

## How it showed

One pool node's disk failed every read, and another node was down with an intact disk. `pool rm` of the second said that no page lacked a running copy, and `--force` then lost a tenth of a VM.

## Cause

The command went by the hosts' figures, and a host counts every copy on a node that answers.

## Fix

It also names each node whose disk has failed, that is catching up, or that has damaged segments, and then does not say that no page is at risk. The runbook says to bring back absent nodes before a failed disk is thrown away.

## Test

`failing_reads_test.RemovalBesideAFailedDisk` fails without the fix. The tester's script passes.

## Cost

None.

## What failed

Nothing.

## Attack

The first script was run again, and `pool rm` warns of the failed disk. The change was read. Nothing was found.
