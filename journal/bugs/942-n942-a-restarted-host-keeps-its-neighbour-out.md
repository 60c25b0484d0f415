# N942: A restarted host keeps its neighbour out of the pool

Found by the audit's scenario `uneven_hosts`.

## How it showed

An idle host with spare NVM had 14 MiB in a full pool, and its daemon was killed and started again. It took none of them back, and its neighbour had over a thousand writes refused although all would have fitted. That breaks P16.

## Cause

The fix for [N922](922-n922-a-copy-takes-pages-back.md) forbade taking pages back between any start and the first change, since the daemon might be running on a copy of its disk. So it also holds after a plain restart, until a guest of that host writes or frees a page.

## Fix

None. It is open: a fix was built and undone, since it lost pages, and the bug only refuses writes.

## Test

`UnevenHosts.AnIdleHostWhoseDaemonHasRestartedLeavesThePoolToOneWithNoRoom` is expected to fail.
So is the audit's `uneven_hosts`, which is unchanged. `uneven_hosts_after_one_change` adds one write after each start of the lighter host, and must pass.

## Cost

None.

## What failed

The rollback marker named the file on which the last change was committed, by a hash of its device, inode and time of creation. A daemon on that very file took pages back, and the refusals ended.
But a clone of the device passed for the original, and pages were lost when the original came back ([N881](881-n881-a-clone-in-the-same-slot.md)). The kernel's count of disks told some clones apart, but none that is written in place or swapped in beneath a mapped device.
Such a clone has the same bytes and looks the same to the kernel. So a daemon cannot tell it from the original, and a page that it takes back has no other copy.

## Attack

The attack on the fix found N881, with real processes.
