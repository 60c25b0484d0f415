# K105: An unread log holds up a daemon that is failing

Suspected by a reviewer (a model) of the fix for [N822](822-n822-an-unread-log-keeps-a-daemon-from-ending.md).

## How it showed

With a full pipe as its standard error, a daemon without its config file had not ended after 120 s.

## Cause

The reason for a failed start and a broken invariant were written with blocking calls. A crash checked for room only once, before its whole stack.

## Fix

Each of those lines waits 50 ms for room, and is otherwise dropped (`base/log_room.h`).

## Test

`failed_start_test` failed before the fix. `UnreadLog` covers the invariant and the stack.

## Cost

Those lines are lost while the reader is stuck.

K105's other half, about the watchdog, is [no bug](2082-n2082-suspicions-about-guests-that-are-no-bugs.md).
