# N2505: The commands of `host advise` fail

Found by an independent tester (a model).

## How it showed

The advised `vm set --resident` was refused for a guest with a `--max`. After an advised move, it named a VM that no longer existed.

## Cause

The advice ignored the maximum. And a domain's VM carries its host's number, so a move renames it.

## Fix

A step that exceeds the maximum raises that too, in the open. Giving no advice for such a guest would have left THRASHING without a next step.
A step names the VM as it is called afterwards. An operator's VM gets a name on the target that nobody knows yet, so that step gives the options in a sentence, and no command. The JSON has both, as `resident_max_bytes` and `vm_there`.

## Test

`AdviceTest.AMaximumRisesOnlyWithAnEntitlementThatWouldExceedIt` and `AMoveSaysWhatTheVmIsCalledAfterwards`.
