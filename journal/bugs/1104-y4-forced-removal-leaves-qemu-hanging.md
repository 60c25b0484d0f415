# Y4: A forced removal of a swap disk leaves its QEMU hanging

Found by an independent tester (a model) of QEMU guests.

## How it showed

30 s after `vm rm --force`, QEMU said "running" with a frozen guest, and heeded neither `quit` nor SIGTERM.

## Cause

A removal stopped only a memory guest. A disk's QEMU took the lost socket for a restart of the daemon, and held its requests for a day.

## Fix

The removal kills the hypervisor that holds the disk. It goes by the process's start time and a pidfd, so it cannot hit another process. Plain NBD tools only lose their connections, as before.

## Test

`swap_disk_holder_test`: `test_a_forced_removal_ends_it`, and the same after a restart of the daemon. On 0.2.0 QEMU lives on.

## Cost

None. A daemon that is neither root nor QEMU's user may not send the signal. It logs the process's id, and that QEMU hangs as before.

## What failed

On paper: keeping the connection, and answering EIO. After a restart of the daemon QEMU is not connected until its next request, and the next daemon would not know the VM.
