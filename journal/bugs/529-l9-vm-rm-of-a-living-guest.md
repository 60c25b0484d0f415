# L9: `vm rm` deletes a living guest's pages

Found by the outside review.

## How it showed

`vm rm`, without `--force`, removed a VM whose guest lived, in two cases. A restarted daemon had failed to make the VM's sockets. Or a client had connected while the runtime folder was full, and the daemon had restarted since.

## Cause

A VM without sockets counted as unused. And a failed write of the list of clients was ignored, as was a failed read.

## Fix

For a VM without sockets, the daemon looks at its lock files and its list of clients, and counts it as used if it cannot read them. `--force` then stops the guest, as it does for any other.
The list takes its room when the VM is opened, and is written in place before a client is let in. If that fails, the client is refused.

## Test

`vm_removal_test.UsersOutOfSight`, whose three tests fail without the fix. Both of the review's cases pass.

## Cost

One more page of the runtime folder for each VM.

## Attack

The review's case passes again. Run: `vm rm` was refused for a QEMU that had not connected again after a restart of the daemon, also when the host had lost its disk. Read: the removal of transient VMs, and the order of check and close in `vm rm`. Nothing was found.
