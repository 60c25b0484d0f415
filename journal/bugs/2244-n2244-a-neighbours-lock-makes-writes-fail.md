# N2244: Another process's lock on a guard makes a guest's writes fail in an outage

Suspected by a model that read the code. A developer (a model) reproduced it on real processes.

## How it showed

A guest had migrated with its swap disk. Another process locked the guard before the guest's first write. In an outage that write was then refused, where it should wait.

## Cause

Any lock on the guard means that the guest has yet to arrive: see [K102](1402-k102-an-unsaved-copy-waits.md). All of `guest_group` may open that file.

## Fix

None: **this bug is open.** On paper: a note of the arrival would not help against a lock that is taken earlier. The lock's user tells nothing where all domains have one. Left to try: have the check of the migration report the arrival over the launch socket.

## Test

`UnsavedCopy.test_also_if_another_process_locks_its_guard` is expected to fail.
