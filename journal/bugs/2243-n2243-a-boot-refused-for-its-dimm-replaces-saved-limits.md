# N2243: A boot that is refused only for its DIMM replaces the saved limits

Suspected by a model that read the code. A developer (a model) reproduced it on real processes.

## How it showed

A domain had an operator's VM, and a second VM for its DIMM. A boot got the DRAM for the first, but not for the second. A restore then lacked the limits that the domain had been saved with. It kept them if the first VM was refused.

## Cause

The record that [N2012](2012-n2012-a-refused-boot-replaces-the-saved-limits.md) sets aside is removed as the first VM admits the guest.

## Fix

None: **this bug is open.** Left to try: have the guest's terms say which record to remove, and give that to the last VM.

## Test

`ForfeitedLimits.test_also_if_only_the_dimm_is_refused` is expected to fail.
