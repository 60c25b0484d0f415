# N903: A child of QEMU cannot read into some of its own memory

Found by an independent tester who read the code.

## How it showed

A program that QEMU starts, as for `migrate exec:`, got EPERM from `read` for buffers at certain addresses, if the call bypassed the hooks. The C library's own reads do.

## Cause

Children inherit the seccomp filter that guards the addresses of the guest's RAM, and a filter cannot be removed. The RAM lay among the libraries, in the 1 TiB from which Linux also picks a child's mappings. For a guest of 64 GiB, about one child in 16 has its mappings there.

## Fix

When QEMU reserves addresses for the RAM, the library suggests a random place between 48 and 64 TiB, where Linux puts nothing unasked. The filter is as strict as before.

## Test

`ram_layout_test.ChildTest` fails without the fix. A child of a real QEMU reads at every 64 MiB within 2 TiB of its C library.

## Cost

None.

## What failed

Nothing was built and discarded. The suggestion has no effect on a machine with fewer than 47 bits of addresses, or for RAM that is smaller than its resident limit. A child that bypasses the hooks still cannot use `readv`, as [journal 160](../160-direct-io-into-paged-ram.md) says; that does not vary from run to run.

## Attack

Real QEMUs had their RAM in that range with one block and with a DIMM, also without address randomization, with the legacy layout and with an unlimited stack. A guest with several blocks ran as before. The test fails with the former build. Nothing was found.

A second tester looked where a real QEMU's RAM lay: with plain, memfd and file backends, with preallocation, beside a large video memory, with an unlimited stack, with the legacy layout and without random addresses. It was always between 48 and 64 TiB, and the C library never was.
