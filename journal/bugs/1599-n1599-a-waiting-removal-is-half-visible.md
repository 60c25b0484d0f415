# N1599: A removal that waits for a hung drive is half visible

Found by an independent tester (a model) of the fix for N1593. **Open.**

## How it showed

After `vm rm --force` of a swap disk that waited for a hung drive, an idle client was still connected after 30 s, in two runs of two. 0.2.0 does the same.
Meanwhile `vm show` said that the VM was removed, although `vm ls` listed it and a restart of the daemon brought it back. That is new.

## Cause

From reading. Only the VM's stuck thread closes its connections. And `VmSockets` forgets the VM as the removal begins, which `check_open` takes for its end.

## The fix left to try

Shut the sockets down from the shard's loop, and keep the VM's entry, marked as closing, until its threads have ended.

## Test

`HungDrive.test_its_removal_hangs_up_on_an_idle_client` and `test_it_is_not_called_removed_while_the_removal_waits` are expected to fail.
