# Z28: A plugged DIMM gets too little memory

Found by an independent tester (a model).

## How it showed

Under `tierswap run`, 64 MiB of RAM in a VM of 256 MiB were entitled to 40. A DIMM of 32 MiB got 5 instead of 20.

## Cause

`run` sends no size, so the daemon records the VM's size as the guest's RAM, and scales by that.

## Fix

The host scales by the size at which it admitted the guest.

## Test

`LimitsOfADimm.test_they_are_in_proportion_to_the_ram_and_not_the_vm` was the expected failure.

## Cost

None.
