# N2123: False holes outlive their node's upgrade

Found by an independent tester (a model) of the pool's fixes, on real processes. It came with the fix for N1983.

## How it showed

A node of 0.2.0 took packed copies of a stopped host, and their other two holders then lost their disks in turn. The holes spread to the new disks. With every node upgraded, a drain of the first stalled, and `status` advised giving its segments up with `pool rm --force`. Every page read right once the host ran.

## Cause

From reading: release 0.2.0 does not keep the release that comes with a copy. Once the other holders are lost, nothing shows that the holes have only dead records.

## Fix

Open in part. `status` now first advises starting the host. The drain still waits for that.
To try: keep such a release on every upgraded node, or end a drain once two other nodes have all that its copy has.

## Test

`OmissionsAsHoles.test_its_own_drain_ends_once_it_is_upgraded_though_its_partners_are_lost` is expected to fail. `PackedDamage.ADrainAdvisesStartingTheHostBeforeGivingAnythingUp` checks the advice.
