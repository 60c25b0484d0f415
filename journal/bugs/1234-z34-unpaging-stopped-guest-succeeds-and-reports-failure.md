# Z34: Unpaging a stopped guest succeeds, and reports a failure

Found by an independent tester (a model).

## How it showed

For a guest that was stopped with SIGSTOP, `vm unpage` said that "it is still paged". Once continued, the guest left its VM.

## Cause

The guest keeps its lock until it has read that it is released, and the command knows only whether the VM is in use.

## Fix

The VM's status says that its guest is released, and the command then succeeds, as does a repeated order. Such a guest no longer counts as cut off, nor in the host's memory.

## Test

`UnpageOutcome.test_the_verdict_on_a_stopped_guest_is_true` was the expected failure.

## Cost

None. The VM is still in use until the guest runs again.
