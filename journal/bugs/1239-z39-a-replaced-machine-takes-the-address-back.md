# Z39: A replaced machine takes its host's address back

Found by an independent tester (a model) of the ledger.

## How it showed

A replaced machine booted with its service enabled. Its start was refused, but had already put its address into etcd, so commands that rely on that called the serving host down.

## Cause

The registration asks the host's record which machine it is on. Since the ledger, that was written only inside the root, so the answer was always "unknown".

## Fix

Each write of the root also fills the record's own field, which every release can read.

## Test

`MovedHost.ItsRecordNamesTheNewMachine` fails without the fix.

## Cost

None.
