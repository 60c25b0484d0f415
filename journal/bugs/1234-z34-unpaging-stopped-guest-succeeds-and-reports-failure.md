# Z34: Unpaging a stopped guest succeeds, and reports a failure

Found by an independent tester (a model).

## How it showed

For a guest that was stopped with SIGSTOP, `vm unpage` said that "it is still paged". Once continued, the guest left its VM.

## Cause

The guest keeps its lock until it has read that it is released, and the command knows only whether the VM is in use.

## Open

The fix left to try: report the release in the VM's status, and let a repeated order succeed.

## Test

`UnpageOutcome.test_the_verdict_on_a_stopped_guest_is_true` in `tests/hypervisors/unpage_outcome_test.py` is expected to fail. It passes with its trigger left out.
