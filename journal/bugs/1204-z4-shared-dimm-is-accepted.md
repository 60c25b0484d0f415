# Z4: A DIMM in a shared file is accepted, and bars a restore

Found by an independent tester (a model) of QEMU guests.

## How it showed

A DIMM with `access='shared'` was plugged in, but not paged. After `managedsave` the domain did not start, since the same DIMM is refused on a command line.

## Cause

The library saw only the back end's `mmap`. It could not refuse that, since an NVDIMM may use such a file, and it never learnt which device did.

## Fix

That of [X10](1010-x10-plugged-ivshmem-gets-private-memory.md). `device_add` refuses the DIMM.

## Test

`plugged_devices_test.PluggedDevices.test_a_dimm_that_is_not_paged_is_refused`, which fails on 0.2.0.

## Cost

A guest that has such a DIMM from 0.2.0 must unplug it before it is saved.
