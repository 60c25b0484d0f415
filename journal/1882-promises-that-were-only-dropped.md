# Promises that were only dropped

A review of the documents by a model found thirteen promises of 0.1.0 that the manual of 0.2.0 no longer made, and fourteen that were weaker. The changelog named few of them.

## Restored

Each of these tests was run, and passed, before its promise was put back.

| Promise | Test |
|---|---|
| Freeing, removing a VM and restarting need no free space | `FullTiers.FreeingNeedsNoSpaceAndCleaningNoPool`, `WorstCase.TheLargestThinVmIsFreedOnAFullDiskAfterALoss`; the audit's `exhausted_pool` |
| Damage undoes no acknowledged write, and a bad block costs only its pages | The campaign's `bad-last-commit`; the audit's `bad_data_blocks` |
| A daemon whose NVM file is deleted acknowledges nothing more | The audit's `deleted_file` |
| A VM is a swap disk or memory, never both | `tenancy_test` |
| No running host removes a VM because etcd lacks it | `OneMember.test_the_nodes_refill_an_empty_registry` |
| A refused `vm set` has changed nothing | `tenant_limits_test`, `test_a_refused_change_changes_nothing` |
| Within a VM, local requests pass reads that wait for the pool | `request_limits_test`, `test_writes_and_local_reads_pass_waiting_reads` |
| A node's key cannot fill etcd, and a pool node's cannot stop a running host | `stolen_key_test.Flood`, `OnePoolKey.test_it_cannot_fence_a_host` |
| Commands leave no core dumps | `core_dump_test`, which is new |
| A revocation covers open connections | `keys_test.Revocation`, its first test |
| A host's drain outlasts its disk | `api_test.Drain`, its first test |
| A change that is unanswered for 30 s cannot undo a later one on that host | `api_test.DelayedChangesWithoutTickets` |
| STALLED clears within 5 s | `StallMeterTest.NamesThePresentCauseAndForgetsItWithinFiveSeconds` |

## Not restored

"Peers take nothing from a replaced pool daemon": the review put its former check back, and that failed.

The API promises again to remove nothing within a version. It does not promise to change no meaning, since `unconfirmed_bytes` is now always 0.

## Weaker for good

K71 to K74, K76 and K77 are waits, each of which closed a stale or lost page. They stay, and the changelog now lists them under 0.2.0.
