# G15: A cloned pool node leaves pages on one copy

Found by an independent tester (a model). [N1861's fix](1861-n1861-a-replaced-pool-daemon-takes-segments.md) had left it.

## How it showed

A pool node's machine was cloned with its disk. The clone reached only etcd, and took the node over without an order, while the original went on taking segments. When the partition healed the original stopped, and one more lost disk cost 45 of 200 pages.

## Cause

A pool node knew its machine only by the ids that an image carries.

## Fix

Its record in etcd also names its boot and its hardware. In another boot it needs `--take-over`:

- on other hardware, even with a current disk, since no lease shuts the original out;
- if [its hardware cannot vouch for it](1306-k6-a-replaced-clone-takes-the-host-back.md#the-rest-an-order), and its disk is old or empty or its address is new.

A host's list of boots would add nothing here: the machine that it exposes has an old disk.

## Test

`ClonedPoolNode` in `src/pool/witness/boot_test.cc`, and `virtual_clone_test`.

## Cost

One order for a new board or network card. A virtual pool node needs one when it reboots with a new drive or address. The record has two more fields, so the first start after an upgrade is not checked.

## What is left

A virtual clone with the original's ids, its address and a current disk is just a reboot to everybody that it reaches. Pages are at stake only if the original also runs on beside a peer that reaches neither etcd nor the clone, and a disk is then lost before repair. Only an order at every reboot of a virtual pool node would close that. `ClonedPoolNode.IsRefusedThoughEvenItsAddressIsTheSame` is expected to fail.
