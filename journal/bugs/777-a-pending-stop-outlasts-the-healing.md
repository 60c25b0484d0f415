# A host's one stop comes after the cluster has healed

Found by the simulator's random seeds. The host was right, and the simulator's check was not.

## How it showed

In seed 38403688 with `--mixed`, a host "stopped without cause: another process has served as host/0", 0.2 s after the cluster counted as healed.

## Cause

The host had been started on an empty disk for a moment, while etcd left calls unanswered, and then restarted on its own. etcd had issued an incarnation to the start in between, so the host must stop once, and the simulator allows that until the cluster has healed.
But the cluster counts as healed after 1.5 s, and an unanswered call to etcd takes up to 2 s. So the host had not yet read its record.

## Fix

None in the host. While a node whose disk was swapped runs in a lower incarnation than etcd has issued, the cluster does not count as healed. The node may still stop only once, and the run now fails if it never does.

## Test

No script. The seed was played again.

## Cost

None.

## What failed

Nothing.

## Attack

An independent tester read the change to the simulator, and accepted it. The seed was not played again.
