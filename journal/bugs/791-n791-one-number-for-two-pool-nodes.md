# N791: One number for two pool nodes

Found by a developer who followed up a suspicion of the outside review.

## How it showed

The outside review suspected it, and had no script. `pool add` in an older copy of the cluster folder gave out the number of a living node. The new node passed for that node on an empty disk, and took its place. That costs one copy of all that the first one held.

## Cause

`pool add` works without the cluster, and so knows only its own folder. A node was known by its name alone.

## Fix

A pool node keeps its certificate in its record in etcd. One that would take a new incarnation stops, and changes nothing, if that certificate is the authority's, has another key, and is not revoked. A second host of one number was already refused, for its secret.

While etcd has forgotten a node that is also down, the newcomer is accepted. The first one is then refused when it starts, and its disk stays as it was.

## Test

`second_folder_test`. Without the fix the second pool node serves. The other two cases show that a second host is refused, and that a node with a replaced key is not.

## Cost

About 700 bytes more in a pool node's record, and one more read of etcd at a start after a reboot.

## What failed

Nothing.

## Attack

Run: a node's key was revoked and replaced, also after a renewal and on an empty disk, and the node served each time. One that lacked the new `ca.crl` and started before etcd was refused once. That is [N824](824-n824-a-new-key-without-the-revocations.md), and is mended.
The test of a replaced key gave no `--force`, so it had revoked nothing; that is mended too.

Read: an external etcd changes nothing, since the check uses only tierswap's own certificates. Two nodes that start for the first time at the same moment can both pass; that was not shown.
