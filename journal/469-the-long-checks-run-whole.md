# 469. The long checks, run whole

## The problem

`make audit`, `make test-all` and `make test-kernels` had not run whole since the ledger. Five tests failed now and then, and each failure had been put down to load.
The choice was between longer timeouts and finding each cause. Two of the causes were in the product.

## The first whole runs

They ran on 063d5b6e, side by side on ten cores that were over 90% busy, with their folders in a tmpfs.

| Check | Core-minutes | Longest job | Failed |
|---|---|---|---|
| The audit's 115 scenarios | about 345 | 15 min | 2 |
| Stock kernels | 127 | 11 min | 3 of 213 |
| 80 planted bugs, with at most 200 seeds each | 18 | 80 s | 4, and one that had never been caught |

`lost_memory`, `many_segments`, `campaign_of_five`, `overfull` and the huge pages on 6.12 passed unchanged. A scenario needs up to two cores.

## Causes

| Failure | Cause | Mend |
|---|---|---|
| On 6.12, a guest was ended with "has a guest already" | A daemon that is short of memory hangs up, and the guest attaches again. If the loop then stands still for 0.5 s, the deadline comes before the news of the hang-up. A unit test that stalls the loop gave the same message three times in three; the stall itself was not seen on 6.12 | The daemon asks the socket before it refuses |
| `TargetStartedByHand`, `RemovalBesideAFailedDisk` | The commands called running nodes silent. One attempt could use up all their patience. Stopping a command for 4 s gave the same messages, and `pool rm --force` then retired a running node without having the other copies read | Always a second attempt. A paused node now costs these commands 4 s a round, not 2 |
| `old_kernel_test` | It needs 110 to 130 s of CPU on a loaded machine. Both failures had got about 100 when the one wait of 360 s ended | Six shards, each with that wait |
| `keys_test` | A warning had a new name | Already mended, in 063d5b6e |
| `PagedTargetLosesItsDisk` | Unknown. No log of the failure was kept, and ten more runs on busy cores passed | None |
| `drives.Nodes`, on both kernels | The test connected before the restarted daemon listened | It waits |
| `changed_limit` | It gave a limit as a bare number under 262,144, which commands now refuse. A wrong guess was a race with the guest's attach; the scenario had dropped the command's message | A unit, and the message |
| `uneven_hosts` | N942. Its 1,327 refusals of 10 s also made the writer time out, which was not among the bug's listed signs | It is now. While N942 shows, the audit exits with 77 |

## Planted bugs that later guards hid

Each new guard hides the loss of an older one from a check of pages alone. The options were more seeds (55 core-minutes for 5,000, with no sign that any would tell), taking the later guard out too, or a script that asks which guard acted.

| Bug | Why it was missed | Now |
|---|---|---|
| `segment-is-deleted-before-progress-is-recorded` | It needs a lost disk between a compaction and the next catalog | A script withholds the catalogs, and finds lost pages |
| `any-memory-guest-skips-the-catalog` | The change still waited, after its commit | Both waits are taken out |
| `any-secret-is-taken` | With the wrong secret, the start waits for ever in its recovery. That shows as no progress | The script expects the host to name the secret |
| `claim-ignores-the-count` | The guest's versions stop it at its first stale page | The script expects the claim to be refused |
| `recovery-trusts-a-node-that-lost-data` | Its rule went with the old protocol | It plants the successor: the node keeps its disk id |

## The second runs, on 47f34e76

`make test-kernels` passed whole, and all 80 planted bugs were caught, the slowest at seed 287. Six scenarios of the audit beside two emulated machines were too many for twelve cores: many took twice as long, and two timed out.
Each of those was then played by two builds side by side.

| Scenario | Finding |
|---|---|
| `full_of_all_sizes` | 063d5b6e and the later build filled the tiers equally fast, and both passed. The failed run had about a fifth of that rate |
| `flooding_neighbour` | Both passed, but the neighbour's writes took 30 s and 90 s. So load was only half of the cause |

| Build | Seconds for a neighbour's 512 one-page writes beside two flooding disks |
|---|---|
| 063d5b6e | 1.0 to 2.5 |
| The later build | 2.4 to 7.0 |
| That without the pacer's change, 9d650ed9, which was the first guess | 2.0 to 6.2 |
| That without swapping out adjacent pages together, 29a30067 | 1.1 to 2.2 |

Three clusters shared eight cores, and each build gave at least eight samples. Why that change slows the neighbour was not traced.

It was taken out in 7247067f, and `flooding_neighbour` then passed once.

**The audit did not pass whole.** 111 scenarios passed, `uneven_hosts` showed N942, and three failed. The third, `witness_of_five_goes_back`, had passed in the first run, and is open.
After a cold start of etcd, its host found its disk old and asked for `trust-catalog`, which the scenario never gives. So its pages were not read, and the checker counted 830 as lost.
That wait fits rule 13 of the ledger, and probably depends on which node is outside the set of witnesses. That was not shown, nor that the order returns the pages.

## Reviews of four earlier changes to checks

The reviewer wrote none of them.

| Commit | Verdict |
|---|---|
| 063d5b6e | As strict. THRASHING has exactly the two causes that STALLED gave up |
| 90ef209e | As strict. The planted bug has the same effect and the same complaint, and was caught |
| c5920bc5 | As strict. The test only awaits a call that became a coroutine |
| f58aa25b | A little wider, and justified. A start may stop and ask for `--take-over`, but only after etcd may have gone back and two pool disks were harmed. Every later start already got that flag. No check of pages or of healing changed |
