# N1801: Paged memory ends a process that is at its limit on threads

Found by the developer (a model) of the pager, in reading each `ensure` and each call that can throw in `src/attach` and `src/host/pager`.

## How it showed

Only in a unit test. A running QEMU would meet it when a DIMM is plugged in while its cgroup allows no more threads.

## Cause

`DaemonLink::open` starts a thread for each block of paged memory, and nothing caught the exception.

## Fix

The memory is refused, with the reason.

## Test

`GuestAtItsThreadLimit.IsRefusedMemoryAndLivesOn`.

## Cost

None.
