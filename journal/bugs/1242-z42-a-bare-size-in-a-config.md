# Z42: `dram = 16` in a config means 16 bytes

Found by an independent tester (a model) of the operator's tools.

## How it showed

A host with `dram = 16` or `dram = "16"` cached nothing, and neither its log nor `status` said so. `index_memory` and `request_memory` were read in the same way.

## Cause

Only the command line refused a small size without a unit.

## Fix

A node's config refuses a size from 1 to 262143 that has no unit, and names its line. Generated configs give every size a unit.

## Test

`slips_test.Slips.test_memory_without_a_unit_is_refused` fails without the fix. The tester's script passes.

## Cost

An earlier release wrote a DRAM tier under 256 KiB as a bare number. Such a config needs the unit `B` before the upgrade.

## What failed

A least value for `dram`. The scenarios that measure one tier set it to `"4KiB"`, and mean that.
