# N2811: Two orders to unpage both pass where one fits

Found by [an outside check](../2811-an-outside-check-of-loans-storms-and-fan-out.md).

## How it showed

Two untouched guests of 400 MiB were unpaged in a row on a modelled machine with 640 MiB free. Both orders succeeded, and both guests could then fill their RAM.

## Cause

An order reserves the guest's whole RAM, but that reservation ended at the release. From then on the guest counted only by what it had touched, so the rest was promised again, and lent.

Reading showed a second gap. A guest with nothing swapped out was released at once, before borrowers had given up the frames that it had been promised.

## Fix

A release leaves an empty file in the socket folder, whose name leads to the guest's memfd in `/proc`. Each reading of the machine follows those, and what the memfds lack is neither lent nor promised. The same holds within the guest's cgroups and NUMA nodes, for a minimum that rises. A guest is released only once its limit is its whole RAM.

A running guest's minimum also may not grow into what guests that began unpaged have yet to touch. A new guest's may: those were promised nothing, and on a host that was overcommitted before tierswap came, nobody could otherwise start.

## Test

`RunningOut` in `tests/kernels/machine_memory.py`, which also removes the VM and restarts the daemon between the orders. It fails on the build before. `ReleasedRamTest` and `MachineMemoryTest` have the parts. The wait for borrowers, and the count within cgroups and nodes, have no test.

## Cost

A released guest that stays idle keeps its untouched RAM from others. A reading takes one more look at a folder, and two system calls for each such guest.

## What failed

Two designs were dropped on paper. Keeping the reservation fails because a transient VM is removed after its release. Having the census find released QEMUs leaves up to a second in which nobody counts the guest, which is just when the second order comes.

## Attack

None yet.
