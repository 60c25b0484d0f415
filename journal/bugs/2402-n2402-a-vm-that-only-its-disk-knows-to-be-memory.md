# N2402: A VM that only its disk knows to be memory keeps no page

Found by reading, and shown in the simulator.

## How it showed

A VM got its first paged guest while its host was cut off. The host returned on a copy of its disk from that time, and gave up all 78 saved pages, although each was current.

## Cause

A recovery kept the pages only of VMs that the ledger called memory.

## Fix

The disk's word counts too, unless the pool's catalog is of a later incarnation. Another disk has then served, and may have used the VM as a swap disk, whose pool pages must stay readable. A daemon that serves on another disk without a reboot learns from the VM's lock file that it is memory, and tells the ledger.

## Test

`UnrecordedGuest.KeepsThePagesOfAnOldDisk` fails without the fix.
