# Z27: A DIMM whose back end was made early is not paged

Found by an independent tester (a model) of QEMU guests.

## How it showed

`device_add pc-dimm` on a spare back end from the command line gave the guest 255 MiB outside its entitlement and the host's budget, with no warning. So did a late one with `reserve=off`, with a warning.

## Cause

The library left those back ends to other devices, and never saw a `device_add`.

## Fix

That of [X10](1010-x10-plugged-ivshmem-gets-private-memory.md). `device_add` refuses the DIMM, and says how to make a back end that is paged.

## Test

`plugged_devices_test.PluggedDevices.test_a_dimm_that_is_not_paged_is_refused`, which fails on 0.2.0.

## Cost

Such a DIMM needs its back end from `object-add`, as libvirt makes it. Paging every spare one instead would have made the guest too large for a VM that fits it today.
