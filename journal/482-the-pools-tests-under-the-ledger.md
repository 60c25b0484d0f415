# The pool's tests under the ledger

These lists were made for an independent check. [Journal 476](476-the-hosts-tests-under-the-ledger.md) has the host's. Tests in which only a message's name or the protocol's number changed are left out.

Eight tests that restore etcd without beginning an era read stale pages at first, and were changed to announce it. An independent review refused that. They have their former faults and checks again, as `UnannouncedRestore` and `ForgottenThirdRecord`; see [489](489-a-restore-that-nobody-announces.md).
That check also brought back a test of a full node that reboots, in `CatchingUp`.

## Tests of promises that have changed

| Test | Change | Reason |
|---|---|---|
| `PoolWitnessInTurn.AJointLossIsRemembered…`, `ThirdRecord.ASlowEtcdIsAwaitedToo`, `.AHostPassesOnOneThatOnlyEtcdHas` | The host may serve, and every page is then checked | The root's drops or a third witness make the recovery possible |
| `ThirdRecord.WithoutEtcdASlowThirdNodeIsAwaited`, `.APowerCutThatDestroys…` | Without etcd, the host is no longer cut off from the third node. The first may serve afterwards | Nodes relay no records. A host that reaches two nodes and not etcd is now refused an overwrite of a pool page |
| `ThirdRecord.NoneCanBeMadeWhileOnlyThePairIsInReach` | In the pool of four, the host reaches only the pair | Three witnesses now suffice |
| `ThirdRecord.WithoutOneAHostStillReads…` | The write comes 100 ms after etcd fails | Within 20 ms of etcd's last answer it is committed, and then waits instead of being refused |
| `PoolWitnessInTurn.ANodeMayBeKilledAtAnyMomentOfCatchingUpAfterARestore` (was `…OfTakingAHigherIncarnation`) | The incarnation is not checked | Ids are random, so a number may repeat |
| `PoolRollback.NorOneThatHasHeardItsPartnerSince` (was `ANodeThatIsExposedTakesItsCatalogsBack`) | The host may wait for the absent node | A copy from a peer does not make a node vouch |
| `PoolRollback.AfterAPowerCutAHostNamesTheWitnessThatItWaitsFor` (was `…StartsWithoutAMinorityOfThePool`), `PoolRollbackOfAnySize` | The host may wait | After a general power cut it hears its whole set |
| `PoolRollback.ANodeServesReadsAndPuts…`, `ForgottenRetirement` | The node need not be catching up | It waits for no peer's vote |
| `PoolRollback.AnIdlePoolWritesNothing` | It settles for 10 s, not 5 | The last catalog can follow a move by 5 s |
| `ForgottenDrain.RepeatingTheRemoval…`, `.TheRemovalWaits…`, `ForgottenDrains`, `ForgottenRemovalOfADrainedNode` | `trust-catalog` may be needed; every page must still come back | A drained witness counts as lost |
| `CarriedPuts.NoFaultBetweenTheirStepsCostsAPage` | It writes until a segment is carried | Catalogs are no longer carried |
| `HostilePoolNode`, `HostileHolder.IsNotLeftWith…`, `one_pool_key_test` | The thief forges heads, roots and lists, and offers catalogs in answers | Nodes pull catalogs, and counters have become heads |
| `CatalogParts`, `CatalogLimits` | Any refusal counts | A receipt does not say why |
| `Flooding.WithASwollenHeadStopsNoNode` | Was `…Counter…` | |
| `Relaying.OnlyAnotherMemberIsAPartner` (was `OnlyTheIncarnationThatANodeHasHeardIsItsPartner`), `.AFenceStopsIt` | They carry a segment | |
| `CatchingUp.EndsWithoutADeadNodeAndWorksMeanwhile` (was `WaitsForAMemberThatIsDown…`) | It ends once the peer is absent | Catching up gates no answer |
| `DrainedNodeThatRanAgain`, `ForgottenEndOfADrain`, `ReportOfADrain` | Moved to `pool/membership`. They check who is a member, where they checked that a node waits for it | The same |
| `DiskCheckTest` | Now `PoolBoot`, which checks the ids | Only pool nodes start this way |
| `HealthTest.APeerThatIsDownIsReportedOnce` | The advice names no waiting node | None waits |
| `LargeManifest.NorATinyOne`, `EmptiedNodeBesideADeadOne.AlsoIf…`, `ForgottenEndOfADrain.KeepsNoRebooted…` | No longer expected to fail | N858, N925 and N743 are mended |
| `last_release_test` | All daemons restart together, and an old disk needs `trust-catalog`. Five cases are new | The releases share no protocol |

## Tests that have gone with their mechanisms

| Mechanism | Tests | What covers the promise |
|---|---|---|
| Joint losses | `CatchingUp.BothNodesAdmitAJointLoss…`, `.ALossAfterTheOtherWasHeard…`, `.ALossAfterTheCatalogWasHandedOver…`, `.ANodeThatMayHaveLostACatalogLeaves…`, `.ItAlsoWaitsForAnOwner…`, `.ANewNodeThatCrashed…`, `CatchingUpBeforeADrain` | The host counts lost witnesses |
| Terms and hand-overs | `CatchingUp.ANodeNeedNotHear…`, `.ItMustHear…`, `.ANodeThatWasAbsent…`, `PairingsTest` (2), `ForgottenEndOfADrain.EvenIfItIsAWitnessOfATerm`, `Relaying.APartnerThatWasReplaced…` | The root names the witnesses |
| Fences from etcd | `CatchingUp.FencesComeBackFromTheRegistry` | An earlier daemon cannot count a new boot |
| Peers refuse incarnations | `ReplacedPoolNode` (3), `ReplacedPoolNodeAndAnAbsentPeer` (3), `LyingWitness` (3), `LoneRefusal` (4), `LoneRefusalAfterARollback`, `Relaying.ALaterIncarnation…` | `PoolBoot.ASecondProcess…` |
| Third records and copied counters | `DrainedWitness` (4), `RebootedPoolNode`, `ThirdRecord.ALateNodeIsNotHeard…`, `DrainedNodeThatRanAgain.SharesNoCatalog…` | Heads, and the order after a restore |
| Hearing every peer after a reboot | `FullRebootedNode` (2), `EmptiedNodeBesideADeadOne.NamesTheDeadOne…` | Nothing waits for it |
| The refusal log | `FormerSummaries.AlsoIfTheRefusalLog…`, `.AlsoIfItHasAllOfThem` | Nothing is refused after its commit |
| Lists of former machines | `ManyMachines` (3) | Every other machine needs `--take-over` |
| Retries within one publication | `DiskCheckTest.ARecordThatNoSwapMatches…` | It makes one attempt in each interval |
