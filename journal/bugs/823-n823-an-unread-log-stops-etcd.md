# N823: A log that nobody reads stops an etcd member

Found by a reviewer who attacked another fix.

## How it showed

In the attack on [N786](786-n786-an-unread-log-stops-a-daemon.md). With a full pipe on stderr, an etcd member never served.

## Cause

etcd inherits stderr, and writes its own warnings with blocking calls.

By reading, a daemon waits in the same way with the message of a failed start or of a broken invariant. That was not shown.

## Fix

etcd's stderr is now a pipe to its supervisor. A thread there passes each line on, or drops it as a daemon does its own. The supervisor outlives etcd, and waits up to a second for the last lines to be taken.

A daemon's message of a failed start or a broken invariant is written as before. That daemon is ending anyway.

## Test

`daemon_process_test.Log.test_a_log_that_nobody_reads_stops_no_etcd` failed without the fix. `test_the_last_lines_of_etcd_reach_the_log` shows that the reason for an exit is still logged.

## Cost

One more thread in the supervisor. etcd's lines are cut to about 4 KiB, and are lost while the reader is stuck.

## What failed

Nothing.

## Attack

Run, on real processes: stderr on a full device, on a pipe whose reader has gone or goes later, and closed. etcd served each time, and its supervisor ended with it. So did a start straight after either of the two was killed.
With all three standard descriptors closed a member does not serve, as before the fix. Nothing else was found.
