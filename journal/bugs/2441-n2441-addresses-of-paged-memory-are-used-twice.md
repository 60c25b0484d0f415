# N2441: Addresses of paged memory are used twice

It is the root of [N2083](2083-n2083-an-unplugged-dimms-pages-reach-the-next.md) and [N2240](2240-n2240-an-unplugged-dimms-pager-changes-the-next.md).

## How it showed

In 0.3.0, a new DIMM held pages of an unplugged one after a slow read. Those two fixes had already stopped that. But they rest on the daemon's noticing one departure before it admits the next memory, and the second was needed because the first had missed two orders of events.

## Cause

A pager outlives its memory, and Linux lets its userfaultfd change whatever is registered at its addresses. Three things gave those addresses out again:

- A hot-plug took the first gap that fitted, also after a hot-plug that had failed.
- A destroyed `PagedMemory` was unmapped, and Linux gives the next one the same place.
- A program could unmap RAM that was a single block, and the library would go on unmapping pages there for the pager.

## Fix

Paged memory leaves an inaccessible mapping behind, and each DIMM lies above the last. The daemon's gate stays, for running guests that have an earlier release's library.

The room for DIMMs is reserved at the start, since the seccomp filter guards a fixed range. It was twice `maxmem`, which would now last for two changes. It is 1,024 times that, and 16 TiB at most: a guest can plug in a 16 GiB DIMM a thousand times. Then a hot-plug fails with the reason, the guest carries on, and a migration or a restart gives it new addresses.

## Cost

The reservation takes no memory, but it shows in QEMU's virtual size, and counts against `ulimit -v`. A guest with `maxmem` and such a limit is refused with a message that names both.

QEMU's own reservation was placed at random in the same 16 TiB as ours. With so long a range they would often collide. Linux would then put ours among the libraries, where the filter would refuse reads of QEMU's children. So each now has a zone of its own.

## Test

`UnpluggedDimm.test_no_address_is_used_twice_even_when_they_run_out` and `SystemCallTest.test_nothing_else_gets_the_addresses_of_ram_that_is_unmapped` failed before the fix. `FormerAddressesTest` covers a program that attaches by itself.

## Options that lost, on paper

- Starting again from the bottom once the room is used up. That would only make the fault rarer.
- A further reservation for each DIMM. Each would add a seccomp filter to every system call, and those cannot be removed.
