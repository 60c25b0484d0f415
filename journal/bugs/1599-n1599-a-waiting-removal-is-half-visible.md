# N1599: A removal that waits for a hung drive is half visible

Found by an independent tester (a model) of the fix for N1593.

## How it showed

After `vm rm --force` of a swap disk that waited for a hung drive, an idle client was still connected after 30 s, in two runs of two. 0.2.0 does the same.
Meanwhile `vm show` said that the VM was removed, although `vm ls` listed it and a restart of the daemon brought it back. That is new.

## Cause

Only the VM's stuck thread closes its connections. And `VmSockets` forgets the VM as the removal begins, which `check_open` takes for its end.

## Fix

The shard's loop shuts a client's socket down as it stops serving it. And `check_open` says of a VM that is still closing that its removal waits for the drive.

## Test

`HungDrive.test_its_removal_hangs_up_on_an_idle_client` and `test_it_is_not_called_removed_while_the_removal_waits`.

## Cost

One system call for each connection.
