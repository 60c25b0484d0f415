# The host's tests under the ledger

Every test of a promise stays, though it may now wait or need an order. A test of a mechanism that is gone goes with it. These are both lists for the host's side, as they went to an independent check.
It brought back the three tests of `OldDiskOnABranch`, `OldDisk.WhatOnlyEtcdHeardOf…` as it was, `ForgottenRefusal` as `ForgottenDrop`, and the scripts with two lost pool disks as `Recovery.TwoLostPoolDisks…`. None reads a stale page since [489](489-a-restore-that-nobody-announces.md).
A name without a file is in `lab/sim/run`.

## Gone

| Tests | Reason |
|---|---|
| `DaemonThatIsPutBack` (5), `PutBackWithoutThePool` (4), `RunningJournal.TheLongestNameLeavesRoom…` | Labels and sent notes. They forge 0.1.0's records to play a running daemon that is put back with its memory, which is the third exception |
| `OldDiskOnABranch.IsFoundOutThoughThePoolHasCopiedItsOwnChangesFromEtcd` | The pool copies nothing from etcd. The script now ends in a wait for an order, since all three witnesses are lost |
| `OldDiskOnABranch.IsFoundOutAfterARunOnAnEmptyDisk`, `…IfEtcdForgetsAWriteWithinItsBranch` | **Both now read a stale page.** The rollback marker, which is memory, goes back with the disk. The first also needs a run on an empty disk in the same boot, and the second an unannounced restore of etcd |
| `ForgottenRefusal.CostsNoPageWithoutAnOrderThatSaysSo` | A refused write no longer reaches any catalog |
| `PoolCount.ItCountsNoPageIfTheMarkerHasNoBounds` | A page is in every catalog for as long as it is in the pool, so there are no bounds |
| `ManifestFullOfMachines` (2) | No list of machines is kept |
| `ForgottenPoolAfterADrain.TheEmptyNodeDoesNotCatchUpFromNobody` | No host relies on a node's having caught up. `AHostDoesNotPassForNew` stays |
| `witnessed_proof_test.cc` | Terms and hand-overs. `verdict_test.cc` takes its place |
| `HostsDiskRecord.FitsASwap…` | `LedgerRoot.TheLargestFitsASwapTwice` takes its place |

## Now a wait or an order

| Tests | Change |
|---|---|
| `ReturningDisk.HasEveryPageThoughNoMajorityVouched…`, `…AnEarlierCopyOfItWaitsForTheNode…`, `RemovedVm.ARepairPassesTheRemovalOn…` (2) | With one of three witnesses rebooted and one silent, the recovery waits for the silent one |
| `RestoredEtcd.AColdStartBesideAnAbsentNode…` | A rebooted host waits for that node or its retirement. A running one does not |
| `EmptiedPool.WaitsForNoNodeBelowOneThatNeverStarted` | All witnesses are lost: `trust-disk` |
| `FenceOfALaterBoot…`, `OldDiskWithItsMarker…` if etcd returns first | `trust-catalog`. The first has eight restarts for two, since an epoch now rises by a random step |
| `OldDisk.WhatOnlyEtcdHeardOfReachesThePoolThoughTheHostIsDown`, renamed | **The restore is now announced,** and the host waits for an order. Unannounced, it reads a stale page: the second exception |

## Now served where it waited or was refused

The model still judges every read.

| Tests | Change |
|---|---|
| `RefusedChange` (3, renamed), `RefusalAfterRefill`, `Departure.AChangeIsNotUndone…`, `Departure.ACheckpointRemembers…` | etcd lists the drop, so the change succeeds. The disk is still lost next |
| `ReturningDiskWithAnUnansweredWrite`: the four about copies of a recovered disk | The original gives up its unanswered write instead of waiting |
| `…ServesOnAnOperatorsOrderAndThenTheCopyIsOld` | After the order, the copy lacks a write that was shown, so it is old. It waited before |
| `RestoredEtcd.AnAbsentNodeHoldsUpTheRollCall…` | A majority is enough for a running host, so the script also reboots a node |
| `Recovery.PagesThatCannotBeProvedCurrent…`, `Recovery.ADrainDoesNotHide…` | A catalog is on three nodes, so the scripts add a cold start, or a third loss |
| `HostStart.AfterARebootAHostNeedsAMajority…` | The set follows the nodes that run, so one more is stopped |

## Only the staging

| Tests | Change |
|---|---|
| `Successor.WaitsFromTheLastFenceOn`, `OldDisk.ThatALateAnswerExposes…`, `ReturningDiskAfterAMove.IsOldIf…`, `TwoDaemons.NorIfBothHave…`, `ForgottenStart`, `…ThoughAnInterruptedRunNamesIt` | A start now fences before its first commit. The fault comes as it takes its epoch, and it judges again where it used to stop. The model is told that the second daemon's disk is old |
| `ReturningDisk.FindsThePagesThatACopyOfItHasMoved` | The copy is taken after the power loss, which could still land a commit |
| `leave_no_pair_for_a_catalog`, now `withhold` | Nodes no longer pass catalogs on, so parting them stops nothing |
| `RefusedChange.ARefusedWriteNeverComesBack…`, `PageVersions.ARecoveryAfterAnOverwrite…` | A rest comes first, so that the write asks before its commit, and earlier dead slots are reported |
| `PageVersions.DeadPoolPagesAreReportedInBatches` | Each catalog is one message to each witness |
| `ReplacedMachine` | A blank disk gets the other of the two refusals. Both state the cost |
| `UnusableEvidenceTest`, `JournalUpgrade.SoDoesACommit…` | They spoil the new fields. A commit has no stamp to lack |

## On processes

| Test in `tests/recovery` | Change |
|---|---|
| `…a_rebooted_host_needs_two_of_its_witnesses…` | It starts with any two of eight nodes down, not three: three may be its witnesses. It waits with seven down |
| `…after_four_disks_are_lost_at_once…` | A third pool disk, since two now leave a proved catalog |
| `…status_names_the_node_that_holds_up_the_roll_call` | Two nodes are down, since a majority ends a running host's roll call. Pool nodes have none |

## The simulated operator

It may trust or empty a disk once two pool nodes have been lost or drained since the cluster last healed, and trust a catalog after three, a restore of etcd counting as one. It discards pages if a restore has lost a drop that two pool nodes did not have, as it did for a refusal.
That rule was missing at first. In one mixed seed it gave `trust-catalog` there, and a freed page came back.
