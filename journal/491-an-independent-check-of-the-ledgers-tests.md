# An independent check of the ledger's tests

The ledger changed or removed about 150 tests, which [476](476-the-hosts-tests-under-the-ledger.md) and [482](482-the-pools-tests-under-the-ledger.md) list. The rule is that a test of a promise stays, though it may wait or need an order, and that only a test of a deleted mechanism may go.
This check was made by a reviewer who wrote none of the ledger. It read the difference of the tests at ba69c66a, not the lists, and compared the names of all tests in both trees.

## Not accepted

| Tests | Why | Outcome |
|---|---|---|
| The eight unannounced restores, and `HiddenPartner` | Announcing the restore hides a stale page | Back as they were, for an external etcd and for a cold start |
| `OldDisk.WhatOnlyEtcdHeardOfReachesThePool…` | A ninth of that kind | Back as it was |
| `ForgottenRefusal` | Refusal records are gone, but not the promise: an overwrite that a cut interrupts, and then a restore | Back as `ForgottenDrop` |
| `OldDiskOnABranch.IsFoundOutThoughThePoolHasCopied…` | It now waits, which is no reason to remove it | Back, and expects the wait |
| `ThirdRecord` tests that expect `trust-catalog` | `status` named first the order that gives stale pages in those very scripts | `discard-pages` comes first again |
| `Recovery.PagesThatCannotBeProved…`, `.ADrainDoesNotHide…` | A harsher script replaced each, so nothing checked the pages after the former one | Back as `TwoLostPoolDisks…` |
| `PoolRollbackOfAnySize` | It checked nothing while nodes were late | It checks the pages, or whom the host names |
| `ReplacedMachine` | It took either refusal for every disk, not only for a blank one | Each disk has its refusal |
| `FullRebootedNode` | That a full node holds up no recovery is a promise | Back in `CatchingUp` |
| Planted bugs `catalog-on-one-node` and `recovery-hears-too-few` | Unlisted. Their rules live on | Back, the first as `drop-counts-on-two-witnesses` |
| `ReplacedPoolNode…` (6), `DrainedWitness` (4) | Their successor checked only ids. The promise is that a second daemon or a drain costs no right answer | `LedgerStory` plays both ([498](498-attacking-the-ledger.md)) |
| `CatchingUp.FencesComeBackFromTheRegistry` | An emptied node now takes a replaced daemon's requests | Withdrawn: that daemon deletes nothing without a majority in named boots. `LedgerStory` plays it |

## Accepted

- **A rollback marker that goes back with the disk** (two of `OldDiskOnABranch`, `DaemonThatIsPutBack`, `PutBackWithoutThePool`). The marker lies in shared memory, so this is the fault model's third exception. Release 0.1.0 did notice these cases, and the two of `OldDiskOnABranch` have since come back. The audit's `restored_runtime` still shows that a restored runtime folder confirms no disk.
- **Every other row of both lists.** Those that became waits or orders still judge each read.

## Changes that the lists lack

| Change | Verdict |
|---|---|
| `HostilePoolNode.PutsNoRetirementIntoACatalog` is gone, and so are the planted bugs `dead-node-is-never-waited-for`, `spaced-losses-count-as-one` and `rebooted-node-trusts-its-disk` | Their mechanisms are gone |
| `RecoveredDisk.AnEarlyCopyOfIt…` now has a guest that checks versions | Staging: only such a guest's write waits for no record |
| `RestoredEtcd.ATermThatEveryWitnessHasLost…` no longer alters replies. A healed simulation needs no roll call of pool nodes | Their mechanisms are gone |
| `upgrade_test` restarts only this build. `last_release_test` no longer runs the earlier `vm ls` against it | The releases share no protocol |
| `last_release_test.UndoneUpgrade` was unchanged, and failed | 0.1.0 can no longer recover after the upgrade. The test now expects its refusal, and then checks the pages as before |
