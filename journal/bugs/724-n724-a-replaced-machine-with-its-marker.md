# N724: A replaced machine that has not rebooted starts if nobody answers in time

Found by running the process tests again and again on a crowded machine.

## How it showed

`host_start_test.ReplacedMachineTest` failed once. A host had been moved away from a machine, whose daemon was then started again. It logged "host/0 is serving", and 0.3 s later "another daemon has taken over this host's VMs". It should have refused to start (P34).

## Cause

That machine had not rebooted, so its rollback marker confirmed its disk. Such a start waits 0.3 s for etcd and the pool to object, and no answer came in that time. Until one comes, a client on that machine reads the pages as they were before the move.

## Fix

None. Until somebody answers, the machine sees exactly what it sees after a plain restart while it is cut off: the same disk, the same marker, and silence. It must serve in that case (P33), so it serves in this one. [N880](880-n880-an-old-disk-with-its-marker.md) has the same limit.

The first answer from etcd or a pool node that knows of the move stops it, and its next start is refused. The replacement loses nothing.

## Test

`MachineWithItsMarker.AlsoIfNobodyAnswersInTime` is expected to fail. Its two neighbours show the refusal when answers come in time, and the stop when they come late. The process test allows that one stop, only on a machine with its marker, and demands the refusal at the next start.

## Cost

None.

## What failed

On paper: a longer wait only moves the limit, and pauses the guests of every host that restarts beside a silent node. Erasing the marker when the daemon is stopped would make each upgrade depend on etcd and the pool, and not cover a daemon that was killed.

## Attack

The argument holds for a machine that hears nothing: it cannot tell this start from the one that P33 promises. Only the replacement could close the gap, by waiting for the old machine, and then a dead machine could not be replaced.

The case was run with real processes, and is wider than first described. An answer from a pool node that was down during the move does not stop the old machine, which served its old pages for as long as only that node answered. The same argument covers that. It stopped when the others answered, and the replacement lost nothing.
