# Y2: A migrated guest that reads an NBD disk aborts its host's daemon

Found by an independent tester (a model) of QEMU guests.

## How it showed

A migrated guest with free-page reporting and `init_on_alloc=0` read an NBD disk. Then `vm set` lowered its entitlement, and the daemon aborted with "only a resident page is a victim".

## Cause

That of [Y1](1101-y1-migrated-guest-aborts-the-daemon.md). QEMU's main thread receives NBD data, and its ascending faults count as a stream. So plain reads queued pages as cold, again after each report of free pages.

## Fix, test and cost

Those of Y1, whose test streams, frees and streams the same pages. The case with a real NBD disk was not run again.
