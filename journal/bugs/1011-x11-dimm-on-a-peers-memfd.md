# X11: A DIMM or NVDIMM on a peer's memfd gets private memory

Found by an independent tester (a model) of QEMU guests.

## How it showed

A DIMM or NVDIMM was hot-plugged on a memfd that another process shared. Each side read 0 where the other had written, and nothing was logged.

## Cause

The library took a shared file without a name for one that only QEMU has.

## Fix

That of [X10](1010-x10-plugged-ivshmem-gets-private-memory.md). The back end stays shared. An NVDIMM works on it, and a DIMM is refused.

## Test

`test_an_nvdimm_shares_a_peers_memfd` and `test_a_dimm_that_is_not_paged_is_refused` in `plugged_devices_test`. Both fail on 0.2.0.

## Cost

That of X10.
