# R5: A guest that stock QEMU starts does not start after `qemu enable`

Found by an independent tester (a model), with a parallel port. The other cases were read.

## Cause

The launcher's list of obstacles was kept apart from what the library refuses, and had gaps.

## Fix

- The filter allows the calls of parallel ports, OSS, raw HID devices and a CD's tray. The kernel copies their data, and pins nothing.
- The launcher looks every property up in `attach/hazards.cc`, also in nested JSON and in `-drive`, `-object` and `-incoming`. That adds libblkio, `cryptodev-vhost-user`, `passt` and RDMA.
- A guest with SGX, or with more RAM than a VM can have, is left unpaged.

## Test

`PagingChoice.WhatOnlyStockQemuCanStartIsLeftToIt`. The tester's script has a real parallel port. No other of these devices was at hand.

## Cost

`tierswap run`, and a domain that names `tierswap-qemu`, now refuse a GPU's acceleration by name at the start.
