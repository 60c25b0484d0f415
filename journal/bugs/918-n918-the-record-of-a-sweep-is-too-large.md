# N918: The record of a sweep is too large for a host with many VMs

Found by reading, in the attack on [N981](981-n981-a-swept-tombstone.md).

## How it showed

With 300 VMs, writing the record of a sweep made a swap of more than `KeyValue::kMaxSwapBytes`, which the simulated etcd refuses. By reading, the real proxy drops it from about 260 VMs.
The host would then sweep no more tombstones, and write none again after a restore of etcd, so a removed VM could return.

## Cause

The record was one key with 23 bytes for each VM, and a swap carries both the old value and the new.

## Fix

The record has as many parts as it takes for at most 200 VMs in each, a power of two. A hash of a VM's id chooses its part. The number of parts never falls.
A recovery reads the largest set of parts that is complete, and takes the earliest of their last admissions. Each part is true by itself, so an interrupted sweep takes no living VM for removed, and forgets nothing of the sweep before.

## Test

`RegistryTest.TheRecordOfASweepHoldsAnyNumberOfVms` fails without the fix, and goes up to 5,000 VMs. `AnInterruptedSweepLeavesNoLivingVmOut` leaves a part unwritten. It was not run on real processes with that many VMs.

## Cost

One more listing for each sweep, and a key for every 100 to 200 VMs. The smaller sets of parts stay in etcd until the host is removed. There are at most 1,024 parts, which hold over 100,000 VMs.

## What failed

On paper: a terser form of the ids only moves the limit. Parts that are cut by position shift with each removal, so an interrupted sweep would leave gaps.

## Attack

Run on real processes with 217 VMs, which made two parts. The host then lost its disk three times, with etcd restored from before all VMs, and given both parts, only the first, or a new first part beside an older second one. No living VM was removed.

Only read: a set that lacks a part is ignored, and a mixed one counts only up to its earliest admission, so neither can leave a living VM out. More than two parts were not run on real processes. Nothing was found.
