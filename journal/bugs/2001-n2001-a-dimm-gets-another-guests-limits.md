# N2001: A DIMM gets the limits of another guest

Suspected by an independent tester (a model), from the code.

## How it showed

A domain was unpaged, and another of the same name started with a weight of 9. A DIMM that was then plugged into the first got that weight.

## Cause

`LaunchServer::provide_plugged_ram` took the record of whichever guest the caller named.

## Fix

The caller must be the process that attached that guest's RAM, or its launcher. Any other gets the host's defaults, and its DIMM is not added to that guest's record. A start now also sets its swap rate by the VM's id, and not by its name.

## Test

`UnpagedDomain.test_its_dimm_gets_no_limits_of_a_namesake` fails on 0.2.0.

## Cost

None.
