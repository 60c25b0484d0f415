# N787: The watchdog misses a hung shard

Found by a developer who followed up a suspicion of the outside review.

## How it showed

The outside review suspected it, and had no script. With the shard's thread stopped, a host went on feeding systemd's watchdog, and its guests would have waited for ever.

## Cause

Only the control loop fed the watchdog.

## Fix

Once the shard serves, each feeding waits for one turn of its loop. Before that, the shard may rightly block for minutes while it writes out a new file.

## Test

`daemon_process_test.Watchdog`. Without the fix the feeding never stops.

## Cost

A host whose shard's thread gets no turn for 20 s is restarted. Its guests pause for that, and lose nothing.

## What failed

Nothing.

## Attack

Run: with a full log, the watchdog's SIGABRT did not end the daemon; see [N822](822-n822-an-unread-log-keeps-a-daemon-from-ending.md). Read: a swap disk's own thread, the workers and a pool node's I/O threads are still not watched.
