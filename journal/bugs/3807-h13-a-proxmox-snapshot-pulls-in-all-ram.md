# H13: A Proxmox snapshot pulls in a guest's RAM

An independent tester (a model) found it. **It is open:** no fix has been tried.

## How it shows, and why

Proxmox's QEMU reads the RAM for a snapshot on an I/O thread. Its faults count as the guest's own, so even untouched pages become resident, up to the guest's limit and loans. This was shown with Debian's QEMU and a renamed thread, not with Proxmox itself.

`BulkFaults` knows a copier by its thread's name.

## A fix to try

Know a copy by its ascending faults on any thread that is no vCPU, as is done for the main thread.

## Test

`proxmox_snapshot_test`, which passes without the renaming.
