# N2240: An unplugged DIMM's pager can still change the next one

Suspected by a model that read the fix for [N2083](2083-n2083-an-unplugged-dimms-pages-reach-the-next.md). A developer (a model) reproduced it, and found the second case.

## How it showed

Both cases showed in unit tests, on the real kernel:

- A daemon died while it made a huge page. The DIMM's hello to the next daemon waited while that DIMM was replaced. Its adoption then lifted the write protection of the new DIMM's pages, so an eviction could lose a store.
- A [stand-in](1108-y8-after-restart-stopped-borrower-starves-its-lender.md) paged a DIMM, and its guest continued and replaced that before it had attached again. A read of the old DIMM then filled a page of the new one.

Neither showed with a real QEMU, in 4 runs with a queued hello but no collapse, and 18 with a stand-in.

## Cause

Linux lets a userfaultfd change whatever is registered at its addresses. N2083's fix relies on the loop seeing a hang-up before it gives the next DIMM a VM. Nobody watches for the hang-up of a hello that waits. And a stand-in has no hang-up: it looks at the guest's lock every 200 ms.

## Fix

A hello is dropped if its guest has hung up. Nothing else runs on the loop between that check and the adoption.

Before a VM's sockets are opened, each other endpoint checks whether its guest has let go, and if so shuts its userfaultfd (`MemoryEndpoint::check_for_departure`). So the order no longer depends on events or timers.

## Test

Both tests of `UnpluggedMemoryTest` failed before the fix.

## Cost

Adding a VM takes one more system call for each paged guest of its host.
