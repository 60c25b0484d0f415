# X7: A reload onto a copy of the NVM kills the daemon, and gives up the local pages

Found by an independent tester (a model) of reloads and the runbook.

## How it showed

`data` named a copy of the data folder, and somebody reloaded. The new daemon killed the old one, found its disk old, and recovered from the pool. All 1,024 local pages were errors.

## Cause

Before the kill, a reload compared only the NVM's size.

## Fix

A reload also requires that another process holds the file's lock, or the device's claim. The device must be the one that the running daemon has noted as its own, and the journal must reach the rollback marker.

## Test

`tests/daemons/refused_reload_test.py` reloads onto a copy of a file, and of a device. Both fail without the fix. The tester's script now passes.

## Cost

One system call in a reload.
