# Changed checks, judged

An outside review found that several checks had been changed before 0.4.0 without a verdict (T9 to T12), and that the audit and the campaign never ran under the default `sharing`.

## Verdicts

An independent reviewer (a model), who wrote none of the changes, judged them from the diffs alone. Nothing was run for it.

Each change to a check since 0.4.0 has its verdict in its commit's message. Some say "weaker". A later commit restores the check, or the verdict names the fix that requires it, or the gap is still open.

Two such gaps are in `kernels/shortage`: a node may have up to 336 MiB free when it spills, and the DIMM that must clear a node is smaller than what that node may already have free. Another is `test_a_loss_is_not_forgotten`. Its target now ends within a second of the loss, often before its daemon is restarted. With the watcher's memory of a loss taken out it still passed twice, since the watcher's new check of each second catches the loss too. With both taken out it failed. A stricter form would stop the watcher from the loss until after the restart; that has not been tried.

These are the verdicts on the earlier changes. The manual now has T9's mend. That of T12 has not been made.

| Test | Commit | Verdict |
|---|---|---|
| T9 `evacuation_rows` | c50e797e | **Weaker.** It asserts no time, and checks the pages as before. But its default run is now the easy case, a target with memory to lend (1.6, within the target of 2), which an overcommitted host is not. The case that misses (2.6) needs `--sharing all`, which the manual's command does not name, and the manual and the README give 2.4 for it. Mend: name that option beside the row, and give 2.4 to 2.6 |
| T10 `kernels/machine_memory` | d3e7072e | **As strict.** Guests, pressure and assertions are the same. Loans must now fit the tiers, so 128 MiB could not have backed the loan that the test demands. The lost case, a loan beyond the tiers, is now forbidden, and the same commit tests that in simulation |
| T10 `kernels/placement` | d3e7072e | **As strict.** With 128 MiB, the new bound on loans would have kept the guest under 224 MiB whatever the node had. With 384 MiB only the node does |
| T11 `GuestPolicy.ThatOfNumactlPlacesEveryPage` | 72aa1d6f | **Weaker, and justified.** It demands a preference where it demanded a binding, so a page may leave a full node. That is the product's change, since a binding killed the guest. Every page must still lie on the node while that has room. The commit added no test of a full node; `kernels/shortage` now has one |
| T12 `stand_in_test` | 203e47b2 | **As strict.** The new wait is bounded, fails if the guest is never paged, and only establishes what the assertion assumes. `vm unpage` before the daemon has taken the guest up is no longer met by chance |
| T12 the emulated host of `fleet_parts_test` | 9c1a1618 | **Weaker.** One `unreachable` from adding a VM used to fail the run. It is now repeated, uncounted and whatever its cause, until 120 s pass without progress. So refusals beside a healthy etcd would go unseen in every fleet run. A pause of etcd justifies a repeat, but not its silence. Mend: count and report the repeats, and demand none in a run without such a pause |
| T12 the campaign's `replaced_pool_node` | 4b4d0fef | **As strict.** Without the order the twin would be refused, and the fault would not happen. With it, the same replacement is played and judged by the same rules. The refusal has its own test, and N1861's expected failure must now pass |

## The default `sharing`

| What runs under it now | Result |
|---|---|
| The audit's `loans_of_the_machine_through_crashes` | It passed in its one run |
| The campaign's odd seeds | Seed 7 gave four complaints under P90: a read failed with EIO after its drive had failed reads for only 1.4 to 2.0 s. A page's time for retries seems to add up over several requests. That has not been traced |

The harness of the other tests of processes, and `bench`, still set `sharing` themselves.
