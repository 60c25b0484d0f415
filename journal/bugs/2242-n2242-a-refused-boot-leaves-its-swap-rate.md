# N2242: A refused boot leaves its swap rate on an operator's VM

Suspected by a model that read the code. A developer (a model) reproduced it on real processes.

## How it showed

A VM had a rate of 5 MiB a second. A boot that named 20 was refused for lack of DRAM, and the VM kept 20.

## Cause

The rate is set before the launcher is answered, and the guest is refused only as it attaches.

## Fix

None: **this bug is open.** On paper: setting the rate after the admission would let a guest run without it. Putting the old one back needs a note that outlives the daemon, and must not undo a later `vm set`. Neither was tried.

## Test

`ForfeitedLimits.test_a_refused_boot_leaves_an_operators_rate_alone` is expected to fail.
