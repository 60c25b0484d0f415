# N707: A pool that a host does not use is called unreachable

Found by an independent tester of the operator's tools.

## How it showed

Pool nodes were added to a cluster that had been made without any. `tierswap up` then never became ready, and `status` said to repair the network.

## Cause

Such a host has `has_pool = false`, and joins no pool until that is removed. Its status did not say so, and `up` waits until every host reaches every pool node.

## Fix

The host's status says that it joins no pool. `status` shows that as POOL_UNUSED, with the remedy, and `up` does not wait for it.

## Test

`second_folder_test.LaterPool`. Without the fix it gives up waiting for `up`.

## Cost

One more field in a host's status.

## What failed

Nothing.

## Attack

Run with one and with two later pool nodes: `up` becomes ready, and `status` shows POOL_UNUSED.

One fault was found. With a single pool node, `status` gave the same advice. A host that followed it looked healthy, and after its next reboot waited for a second node or for `trust-disk`. The advice now says to wait for the second node.
