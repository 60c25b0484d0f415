# Y3: Plugging in a display ends a paged guest

Found by an independent tester (a model) of QEMU guests.

## How it showed

On a host that was capped or draining, or while etcd or the daemon was down, `device_add qxl` made QEMU exit with status 1.

## Cause

The library took the video memory for a DIMM, could not add a VM for it, and failed the `mmap`. Display adapters treat that as fatal.

## Fix

That of [X10](1010-x10-plugged-ivshmem-gets-private-memory.md). A block that belongs to no memory back end is left alone.

## Test

`plugged_devices_test.PluggedDevices.test_a_display_needs_no_vm_and_no_daemon`. On 0.2.0 the display gets a VM, and QEMU ends once the daemon is down.

## Cost

Hot-plugged video memory is not paged, like that on the command line.
