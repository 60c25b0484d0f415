# Z5: A revert ends an unpaged domain on a draining host

Found by an independent tester (a model).

## How it showed

A domain was unpaged, and its host drained. After 35 s its QEMU ended, and the next one was refused.

## Cause

`TransientVms::is_restart` counts its 30 s from the removal of the VM, and not from the end of QEMU.

## Fix

The host watches each paged guest's launcher, which its record names, and counts the 30 s from that one's exit. A new daemon carries on from the records.

The same mistake refused such a revert under a low cap, and lost the limits of an unpaged domain that migrated. It is now credited the DRAM that it held, and its record is handed over although it has no VM.

## Test

`DomainRestart.test_unpaged_on_a_draining_host` was the expected failure. `unpaged_domain_test.UnpagedDomain` fails on 0.2.0.

## Cost

One read of `/proc` a second for each guest. An unpaged domain has given up its quota, so its next start is still refused if other VMs have taken that room. A VM of its own keeps it.
