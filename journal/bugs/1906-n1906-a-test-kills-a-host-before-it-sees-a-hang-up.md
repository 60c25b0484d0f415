# N1906: A test kills a host before that has seen its client leave

Found by CI.

## How it showed

`long_removal_test` once waited in vain for its removal to begin. The command's message was not kept.

## Cause

Probably the test's own. It closed its client and killed the daemon at once. The next daemon then rightly expects that client back, and refuses `vm rm`. Stopping the daemon before the close gave the same failure; twelve plain runs passed.

## Fix

The test waits until the VM is no longer in use.
