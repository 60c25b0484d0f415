# N822: A log that nobody reads keeps a daemon from ending

Found by a reviewer who attacked another fix.

## How it showed

In the attack on [N786](786-n786-an-unread-log-stops-a-daemon.md). With a full pipe on stderr, a host outlived the SIGABRT by which systemd's watchdog ends it.

## Cause

The handler of fatal signals wrote its last line with a blocking call.

## Fix

It waits 50 ms for room, and otherwise ends the daemon without that line.

## Test

`daemon_process_test.Log.test_a_log_that_nobody_reads_keeps_no_daemon_from_ending`. It fails without the fix.

## Cost

That line is lost while the reader is stuck.

## Attack

Read only, and not shown: the handler checks for room once, and a long stack may need more than that. And a broken invariant still writes its line with a blocking call before it aborts, so that thread stands still until a signal ends the daemon.
