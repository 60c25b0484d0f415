# N2241: A domain that 0.1.0 started loses its limits

Found by an independent tester (a model) of guests and operators' tools.

## How it showed

It ran through the upgrade, and got limits with `vm set`. Its first migration or restore gave it the defaults.

## Cause

Limits travel in a guest's record, which only a start wrote, and 0.1.0 wrote none.

## Fix

As guests attach to a new daemon, it writes the records that are missing (`host/daemon/earlier_guests.h`). The UUID comes from QEMU's command line, and the limits from the pager.

It also lists the DIMMs that were plugged in under 0.2.0, which it knows by their names and their process. That ends what was left of [Z3](1203-z3-revert-counts-plugged-dimm-twice.md) and [Z29](1229-z29-dimms-limits-are-lost-at-restore.md).

## Test

In `earlier_domain_test`, the migration from 0.1.0 and the restore with a DIMM failed before the fix.

## Cost

The record appears up to 250 ms after the guest has attached. It does not know what the XML named at the boot, so a limit that the XML names wins once over `vm set`. A guest without a UUID gets no record, and nor does a swap disk.
