# L17: A finished drain is forgotten

Found by the outside review.

## How it showed

A pool node was drained and removed, which left two. One of those lost its disk, as did a host, and etcd was restored from before the drain. Repeating `pool rm` retired the drained node by force. It then counted as a second lost disk, and the only way on was to delete every pool page.

## Cause

It takes two nodes to outvote etcd about a drain, and only one remembered it. `pool rm` asked nobody.

## Fix

`pool rm` asks the pool nodes. If one knows that the node has drained, all others answer, and none of them has heard the node itself and still relies on it, the command records the drain again.
The nodes do not act on one peer's word by themselves, since that peer could have been broken into.

## Test

Both tests of `ForgottenDrain` fail without the fix. The review's `forgotten_drain.py` passes.

## Cost

`pool rm` of a node that has not drained takes up to 2 s longer if another is down. The host waits until the operator repeats `pool rm`, which the runbook asks for after every restore.

## What failed

Nothing.

## Attack

Run: the review's case passes. Seeds that mix drains and retirements with restores and lost disks found [N614](614-n614-two-forgotten-drains-wait-for-each-other.md) and [N615](615-n615-a-host-keeps-a-pool-node-committing.md), both fixed.
