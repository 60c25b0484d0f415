# 3320 The long checks before 0.4.0

[3110](3110-an-outside-check-of-sparse-migrations-reloads-and-batches.md) left 74 of the audit's 118 scenarios unrun. A model that wrote none of the code ran those, some of the rest, and the other long checks. All figures are from processes on one shared machine, mostly at a load of 70 to 290.

**No run showed a lost, stale or wrong page. Eight scenarios failed on a limit of time.** Each of those passed once with more cores or with its files on tmpfs, which is weaker than a pass as `make audit` runs it. One test under KVM failed on a limit of time too, and was not run again. No check and no code was changed.

## Results

0ef2d1d8 has the release's code. 0e0a1c92 lacks its changes to the calls of etcd, the status poll, the working set's estimate and QEMU's filter.

| Check | Build | Result |
|---|---|---|
| The audit's 74 unrun scenarios | 0e0a1c92, but ten on 0ef2d1d8 | 69 passed, two showed their known bugs (N942 and N1881), and three failed |
| The audit's other 44 | 0ef2d1d8 | 26 passed, 11 of them on tmpfs. Five failed, and 13 were not run |
| `witness_goes_back` | Both | It passed in four runs of four. So the cause of its failure in [2811](2811-an-outside-check-of-loans-storms-and-fan-out.md) is still not confirmed |
| `make tsan` | 0ef2d1d8 | Passed |
| The tests of `make upgrade-test`, through `tools/run-tests` | 0ef2d1d8 | 32 passed, and one showed its known bug (N2541) |
| `make test-kernels` | 0ef2d1d8 | **Only in part.** The pager's 136 unit tests ran in one boot of each kernel. None failed; 6.1 skipped ten, and 6.12 five. `SampledRamTest` passed on both. **The one test under KVM that ran to its end failed**; see below |

## The failures

A scenario had one and a half cores, where the audit's default is four. Towards the end the shared disk was saturated too: one sample of 40 `fdatasync` calls had a median of 39 ms.

| Scenario | Complaint | What the history shows | Another run |
|---|---|---|---|
| `broken_link`, in three runs of three | Reads had no answer in 90 s, and twice a pass over a disk took over 120 s | See below | Passed on four cores |
| `full_after_losing_a_node` | An access took 20.03 s, where 20 s is allowed | It went over 294 pages of a guest with 96 frames. No request of that host's swap disk took a second meanwhile | Passed on tmpfs |
| `full_hosts_lose_disks` | A pass took over 120 s, and accesses over 20 s | Writes fell from about 250 a second to 30, and never stopped | Failed on four cores and the saturated disk, while it filled its tiers and before any loss. Passed on four cores and tmpfs |
| `flooding_neighbour` | A pass took over 120 s | Writes went on, and none took 4 s | Passed on tmpfs |
| `newest_catalog_is_away` | A pass took over 120 s | It was filling the pool. `status` said that the pool took pages too slowly | Passed on tmpfs |
| `loans_through_crashes` | An access took 20.02 s | It went over 381 pages | Passed on tmpfs |
| `thrashing_through_crashes` | Accesses took up to 87 s | Two scenarios had been given the same cores by mistake. No access ended during the 50 s in which the host was killed or paused 24 times, and the guest went on afterwards | Passed on tmpfs |
| `borrower_attaches_last` | The host was over its budget | Repaying 500 pages took 8 s, where 5 s is allowed. The holding fell throughout | Passed on tmpfs |

Two more runs had no verdict, since their clusters did not start on overloaded cores: `bad_journal_blocks` and `full_through_crashes`. Both passed later. One test under KVM could not boot its guest, whose kernel lay behind a link that the emulated machine does not see.

### `broken_link` may show a slowdown

The scenario cuts a host from two of its four witnesses until 4,096 pages have been overwritten. By reading, each overwrite of a pool page then waits for etcd, as its third record. Reads of pages with both copies behind the cut rightly wait, but the client gives up after 90 s. So the verdict depends on the speed of the writes.

| Cores | The cut lasted, with 0.3.0 | With this release |
|---|---|---|
| 1.5 | 76 s | 107 s, 119 s, and over 120 s in a run that had to share them |
| 4 | 40 s | 72 s |

**This release was slower in both pairs.** But the runs were not alternated, the machine's load changed between them, and on four cores a cut that needs no etcd differed as much. The host's daemon used less than a fifth of a core. The cause is not traced. Time both on a quiet machine, and if the gap stays, begin with the members' batched reads (06388026).

### A restarted daemon under emulated KVM

`UnderKvm.test_every_word_is_right_while_the_daemon_is_killed` failed on Linux 6.1, in one run of one. After the first kill the new daemon logged that it served, but `status` did not become healthy in 120 s, and at last said "no answer in time". The machine has one emulated processor, which the guest keeps busy, and the real cores and disk were not idle, as this check requires. **The cause is not traced,** so a daemon that hangs, or an effect of the status poll's change (f1495e3d), is not ruled out. The run on 6.12 was ended for lack of time. Run both on idle cores.

## What running it taught

- A scenario took 80 to 1,250 core-seconds. On paper the whole audit needs about ten core-hours, and a disk of its own.
- Give each scenario its own cores. Linux divides shared ones among sessions, and a running cluster has a dozen, where a starting one has one.
- `make test-kernels` boots 136 machines of four cores. The three that ended took 47 to 93 s each, for suites of seconds. All of the pager's suites in one boot took 260 s.

## What was not run

Of the audit: `quota`, `fully_admitted`, `absent_owner`, `copies_before_reservations`, `exhausted_pool`, `strangers`, `overfull`, `borrower_attaches_last_under_a_cap`, `guests_come_and_go`, `changed_caps`, `awaited_budgets`, `loans_without_the_pool`, `many_segments`. Each passed on an earlier build in 3110.

The scenarios that passed on 0e0a1c92 were not repeated on 0ef2d1d8, except `witness_goes_back`. Of `make test-kernels`, the tests of NUMA nodes, cgroups, drives, the machine's memory, systemd, huge pages in a guest and direct I/O were not run, nor most of those of paged guests and KVM.
