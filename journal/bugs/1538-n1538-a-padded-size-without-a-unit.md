# N1538: `dram = "16 "` still means 16 bytes

Found by an independent tester (a model) of the fixes to the operator's tools.

## How it showed

`"16 "`, `" 16"` and `"016"` passed the check of [Z42](1242-z42-a-bare-size-in-a-config.md).

## Cause

It took any text that differed from the printed number for one with a unit.

## Fix

A text of only digits and spaces has no unit.

## Test

`Size.SpacesAndLeadingZerosAreNoUnit`.

## Cost

None.
