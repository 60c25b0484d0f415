# Y5: A migration fills a busy swap disk's quota

Found by an independent tester (a model) of QEMU guests.

## How it showed

A guest used at most 81 MiB of a quota of 144 MiB, on a disk of 4 GiB. During the documented migration it reached 144. It arrived paused, and `resume` paused it again with an I/O error.

## Cause

QEMU 7.2 drops a guest's discards while it mirrors the disk, since it opens the mirror's filter node without `BDRV_O_UNMAP` (`block/mirror.c`). They never reach the daemon, so the dead slots stay charged, and are copied.

## Fix

None: **this bug is open.** It cannot happen to a disk whose quota is its size.

## Test

`swap_disk_holder_test.SwapDiskHolder.test_freed_slots_give_quota_back_while_the_disk_is_copied` is expected to fail. The same discard frees its pages before the mirror starts.

## What failed

Tried: reopening that filter with `discard=unmap`. QEMU 7.2 refuses, through `blockdev-reopen` and through `qemu-io`. A write of zeros does pass the filter and frees the pages, but a swapping kernel sends only discards.

Two more were judged on paper only.

- Room up to the disk's size while it is copied. The source's daemon does not know of the copy, and no VM may exceed its reserved quota. The lost discards are never repeated, so the target would need that room for good.
- Refusing to move a disk whose quota is below its size. That refuses moves that work today, of every guest that is not swapping busily, and quotas are promised to follow a disk.
