# N2000: Each DIMM adds a whole swap rate to its guest's

Suspected by an independent tester (a model), from the code.

## How it showed

A domain of 64 MiB had a rate of 20 MiB a second. A DIMM of 32 MiB got 20 more, although the manual promises limits in proportion.

## Cause

`scale_to` scaled every limit but the rate.

## Fix

A DIMM's rate is in proportion too, but no less than the lowest that a VM may have. When the DIMM becomes a part of the RAM, the guest's own rate covers both.

## Test

`TransientVm.test_the_limits_of_the_parts_add_up_at_a_migration` in `divided_ram_test` fails on 0.2.0.

## Cost

A DIMM cannot use the rate that the rest of its guest leaves unused.

## What failed

The first fix added the rates up at a restore. An independent tester (a model) showed that an operator's VM then keeps the sum: 20 MiB a second grew to 40, 80 and 160. `OwnVm.test_its_swap_rate_does_not_grow_by_that_of_the_dimm` shows that.
