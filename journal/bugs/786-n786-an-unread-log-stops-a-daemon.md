# N786: A log that nobody reads stops a daemon

Found by a developer who followed up a suspicion of the outside review.

## How it showed

The outside review suspected it, and had no script. With a full pipe on stderr, a daemon stood still at its next line. Any stranger can make it log one, with a bad handshake.

## Cause

The event loop wrote its log with a blocking call.

## Fix

A daemon writes a line only if stderr has room, and waits 50 ms for that. Otherwise it drops lines until there is room, and then says how many. A line is cut to what a pipe takes at once.

## Test

`daemon_process_test.Log`. Without the fix the host never serves.

## Cost

One `poll` for each line. Lines are lost while the reader is stuck.

## What failed

Nothing.

## Attack

Run: a full log kept a daemon from ending on a fatal signal, which is [N822](822-n822-an-unread-log-keeps-a-daemon-from-ending.md) and is mended. It also stopped etcd, which is [N823](823-n823-an-unread-log-stops-etcd.md) and is mended too.
