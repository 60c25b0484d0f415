# X10: A hot-plugged ivshmem device gets private memory

Found by an independent tester (a model) of QEMU guests.

## How it showed

A paged guest with `maxmem` got an ivshmem device on a peer's memfd of 32 MiB. The guest read 0 where its peer had written, and the peer read 0 where the guest had. Nothing was logged.

## Cause

The library guessed what a mapping was for from its time, size and flags. It took every late, large block for a DIMM, and a shared file without a name for one that nobody else has.

## Fix

The library asks QEMU, which exports its object model for its own modules (`attach/preload/qemu_objects.h`).

- At an `mmap`, it finds the memory back end that is being made. If there is none, the block is a device's own, and is neither paged nor refused.
- A shared back end that was given a file is never paged. Only memory that QEMU has made itself is.
- At `device_add`, it checks the device's `memdev`. A DIMM whose back end is not paged is refused, and so is ivshmem on a shared one that is. The monitor's answer says why, and the guest runs on.

## Test

`plugged_devices_test` writes from both sides of ivshmem-plain, ivshmem-doorbell and an NVDIMM, and tries each kind of back end for a DIMM. Six of its seven tests fail on 0.2.0; the seventh shows that ordinary DIMMs are still paged.

## Cost

- A DIMM that used to be accepted unpaged is refused.
- ivshmem on a `memory-backend-memfd` of 32 MiB or more needs `reserve=off`.
- A QEMU that was built without modules exports nothing, so its hot-plugged DIMMs are not paged, and its log says so. Only Debian's 7.2 was run.
- The library relies on 14 of QEMU's functions, and on the first five members of its `ObjectProperty`.

A process that opens the memfd of a paged guest's RAM or DIMM through `/proc/PID/fd` still finds it empty. QEMU has not shared that file, and the library cannot see it being opened.

## What failed

On paper:

- Refusing every late shared file. That refuses NVDIMMs and ivshmem, which work, and memfd DIMMs.
- Reading `object-add` on the monitor. There are two monitor languages and many transports, some encrypted.
- Paging a back end only at `device_add`. By then QEMU has preallocated it and bound it to a node, outside the addresses that the filter guards.
