# X14: A delayed DELETE ignores its ticket

Found by an independent tester (a model) of the API.

## How it showed

A proxy held a `DELETE` back. It then removed a later VM of that name, with 100 acknowledged pages, although a `PATCH` with the same ticket was refused as overtaken.

## Cause

A removal noted its own time, but never compared its ticket with the last change.

## Fix

A removal takes its turn like any other change, once its VM is found. `vm rm` passes a ticket, and repeats a removal that was overtaken. A VM that a guest's start adds now counts as a change too.

## Test

`late_request_test.DelayedRemoval` has a later VM, and a later change of the same VM. Both fail without the fix. The tester's script passes, also with `--id`.

## Cost

`vm rm` makes one more request.
