# C5: A limit on threads or open files aborts the host

Found by the outside review.

## How it showed

`vm add` on a host at its limit on threads aborted the daemon, which then aborted at every start. Too low a limit on open files aborted a start too.

## Cause

Each VM has a thread and an event loop, whose constructors throw. Nothing caught that, and the VM was already in the journal.

## Fix

Such a VM counts as one whose sockets cannot be made. So `vm add` is refused with the reason, and after a restart the VM shows as cut off while the others are served.
Sockets are made only while 64 descriptors stay free, so the host can still take commands. The workers make do with fewer threads. A memory guest that gets no fault thread waits, and the log says why.

A limit that is too low for the daemon's own first threads still ends it as it starts.

## Test

`process_limits_test`, whose two tests fail without the fix. The review's case passes.

## Cost

Opening a VM takes 128 more system calls.

## Attack

The review's case passes again. The fix was read, and nothing was found. No other variant was run.
