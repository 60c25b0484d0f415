# Z2: A domain with its own VM and a plugged DIMM cannot be restored

Found by an independent tester (a model).

## How it showed

A domain had a VM of 64 MiB, and a DIMM of 32 MiB was plugged in. Its next QEMU was refused: "a guest of 96 MiB does not fit VM web of 64 MiB".

## Cause

libvirt puts the DIMM on the next QEMU's command line. `LaunchServer::provide_ram` hands out the operator's VM whatever its size.

## Fix

The DIMMs get a transient VM again, `web.mem0@0`, and the library pages the end of the RAM through it. That happens if the operator's VM is too small or lacks the quota, also at a boot or a migration back. On the same host each part gets the limits that it had; otherwise they are divided in proportion.

## Test

`DomainRestart.test_with_a_dimm_and_a_vm_of_its_own` was the expected failure. The three tests of `divided_ram_test.OwnVm` fail on 0.2.0.

## Cost

Such a start needs etcd, as the hot-plug did. Several DIMMs share the one VM. A migration tells it no hot pages.

## Options that were not taken

One transient VM for all the RAM is simpler, but needs the operator's quota a second time, which a full host refuses. Growing the VM would change its page table, its record and its manifest entry, none of which can change size today.
