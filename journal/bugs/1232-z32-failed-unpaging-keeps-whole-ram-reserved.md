# Z32: A failed unpaging keeps the whole RAM reserved

Found by an independent tester (a model).

## How it showed

With the pool down, `vm unpage` rightly failed. The pool came back and the daemon restarted. The guest stayed paged, and did not get its limits back. The tester saw another guest refused for that.

## Cause

The order overwrites the limits in the guest's notes, and is itself only in the daemon's memory. The command does not call it off when it gives up.

## Open

The fix left to try: keep the order as a flag in the notes, beside the real limits, so that a restart resumes it and a failure can clear it.

## Test

`UnpageOutcome.test_a_failure_leaves_the_limits_as_they_were` in `tests/hypervisors/unpage_outcome_test.py` is expected to fail. It passes with its trigger left out.
