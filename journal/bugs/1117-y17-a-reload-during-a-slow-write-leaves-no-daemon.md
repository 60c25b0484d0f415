# Y17: A reload during a slow write leaves no daemon

Found by an independent tester (a model) of reloads and the runbook.

## How it showed

One write to `nvm_device` took 5 s. The reload killed the old daemon, and then ended with "is in use".

## Cause

The write kept the dead daemon's claim alive. The successor waited only the 2 s that are meant for a daemon that was started by mistake.

## Fix

After the kill, it waits for the file or device without a limit, and logs that every 2 s.

## Test

`late_write_test.LateWrite.test_a_first_reload_outlasts_a_slow_write` fails without the fix. The tester's script now passes.

## Cost

A reload beside a drive that hangs for good does not return.
