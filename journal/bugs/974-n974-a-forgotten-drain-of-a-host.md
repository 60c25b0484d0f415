# N974: A host forgets its drain if etcd does while it is down

Found by reading the code.

## How it showed

A draining host was down while etcd was emptied. It then admitted a VM (P63, P73). A restart within the minute after a restore does the same.

## Cause

Only etcd and the running daemon knew of the drain.

## Fix

The host also keeps an empty file `draining` in its data folder, and drains if either that or etcd says so. `host drain --cancel` removes the file first.

## Test

`api_test.Drain.test_a_host_that_is_down_while_etcd_forgets_its_drain_still_admits_none` fails without the fix.

## Cost

An old copy of the data folder could bring back a drain that was cancelled, until [N877](877-n877-a-cancelled-drain-returns.md). An old backup of etcd still can. `status` shows it, and the cancellation can be repeated.

## What failed

If the file is lost together with etcd's record, nothing is left to go by. The file is not synced, so that a hanging disk does not hold up its own drain; a power cut within seconds of the order can take it.

## Attack

One new harm, on real processes. With the data folder's file system frozen, creating the file blocks the daemon's control loop, although it is not synced. `host drain` then failed after 30 s, and `status` showed the host as down. Reads went on. The former build drained at once.
That is mended: a thread makes and removes the file, and a drain waits 5 s for it at most. `test_a_host_whose_disk_hangs_can_be_drained` fails without that.

A cancellation that fails without etcd, is repeated, and is followed by a restart, held.
