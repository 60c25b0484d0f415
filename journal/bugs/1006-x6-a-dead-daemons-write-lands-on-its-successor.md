# X6: A dead daemon's writes land on its successor's journal

Found by an independent tester (a model) of reloads and the runbook.

## How it showed

A host on `nvm_device` had been reloaded once. One commit was slow during the next reload. The successor served while six writes of the dead daemon were in flight. They landed on both copies of its journal, and the next start found the NVM damaged.

## Cause

A write through io_uring outlives its process, and keeps only its own open file alive. After a reload, the daemon held the device's `O_EXCL` claim by one descriptor, and wrote through another.

A pool node's record log also had a descriptor of its own, without the claim.

## Fix

- A reload puts the claim in the place of the descriptor that it writes through.
- The record log writes by a blocking call. The process cannot end within that, so its locks last.
- Release 0.2.0 can still leave such a write, as during the upgrade. So a node also takes a device only once the kernel counts no write in flight to it.

## Test

`tests/daemons/late_write_test.py` holds writes in a drive beneath a loop device, with a case for each of the three. The first two hide the kernel's count. All fail without the fix. The tester's script passes, also with `--kill`.

## Cost

A start waits for the dead daemon's last write. A batch of the record log that spans two separate extents takes two writes in turn. That was not timed.
