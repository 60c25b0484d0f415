# N2244: Another process's lock on a guard makes a guest's writes fail in an outage

Suspected by a model that read the code. A developer (a model) reproduced it on real processes.

## How it showed

A guest had migrated with its swap disk. Another process locked the guard before the guest's first write. In an outage that write was then refused, where it should wait.

## Cause

Any lock on the guard means that the guest has yet to arrive: see [K102](1402-k102-an-unsaved-copy-waits.md). All of `guest_group` may open that file.

## Fix

The lock is now on a file of its own, which only the daemon may open. The daemon takes it as it admits the disk, and passes the descriptor to the launcher, whose check keeps it. So it still outlasts a restart of the daemon.

## Test

`UnsavedCopy.test_also_if_another_process_locks_its_guard` failed before the fix.

## Cost

A disk that an earlier daemon has admitted still goes by its guard. An earlier launcher drops the new lock, so an outage delays its migration instead of failing it.

## What failed

On paper: a note of the arrival would not help against a lock that is taken earlier. The lock's user tells nothing where all domains have one. A report over the launch socket could come from any member of the group, and a daemon that is down would miss it.
