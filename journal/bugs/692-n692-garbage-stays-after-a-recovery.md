# N692: Garbage stays in the pool after a recovery

Found by the simulator's random seeds.

## How it showed

Four of the 6,000 seeds from 20000001 on: 20000585, 20002406, 20003083 and 20004167. All VMs had been removed, and the pool still stored segments. In the two that were looked at, a host had recovered from a lost disk earlier.

## Cause

Since [N632](632-n632-a-recovery-deletes-a-returning-disks-pages.md), a recovered host deletes nothing in the pool until its first change. In all four seeds the host lost its disk during the removal of its last VM.
It recovered with no VM, so it never changed anything, and it kept that VM's segments for good.

## Fix

A host that has no VM spares no segment. That does not count as a change, so a disk that comes back is still current.
If etcd has only forgotten the VMs, the catalog lists their pages, and the recovery waits before it gets this far.

## Test

`RecoveredHost.SparesNothingIfItHasNoVmLeft` fails without the fix. With the fix on top of the code that showed the bug, all four seeds pass.

## Cost

None. A recovered host that has other VMs still keeps a removed one's segments until its first change, or until the pool is short of room.

## What failed

Nothing.

## Attack

Only read. A VM that etcd has forgotten now comes back from the manifest, so a host whose other disk has pool pages does not recover without VMs. Nothing was found.

Read, not run. The reader looked for a host that has no VM after its recovery while a disk that comes back still needs segments: a VM that etcd has forgotten, one that no manifest lists, a reused name, and a removal that was cut short.
In each case the catalog lists the pages and the recovery waits, or the VM's removal is on that disk too. Nothing was found.
