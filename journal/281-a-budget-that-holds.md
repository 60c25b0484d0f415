# 281 A memory budget that holds through restarts

## The problem

Once guests [lend memory](280-dividing-a-hosts-memory.md), no single guest's limit protects the host. Only the sum does, and guests outlive the daemon that knows the sum.
The first version had been checked by `bench`, which samples ten times a second and only with large, busy guests. The simulator ran without sharing.

## The rule

A limit is raised only with frames that another user has really given up. Lowering a limit is a debt, which the guest repays as its evictions end, so its faults do not wait.
The alternative is to lower the limit at once, as an operator's `--max` does. The guest then gets one frame for every two that it gives up, and each of its faults waits for a commit. We kept that for the operator alone.

For the same reason a budget that falls, as when a lender exits, is reached by debts. The host then holds more than its new budget for a moment, but the exit has freed memory, so it holds less than before.

## Guests that are away

Each guest's limit is noted in memory that the guest keeps for the next daemon. A guest that holds its lock file but has not attached is an *absentee*, and may hold anything that it has borrowed.

| While there is an absentee, the others get | Result |
|---|---|
| Their entitlements | A lender takes back frames that an absent borrower still holds. This is now a planted bug, which the simulator finds within a few dozen seeds |
| The sum of what each had when it first joined | That was the first version. The figure went stale, so each later attach took the DRAM tier's memory away for a round, and a borrower that detached was forgotten |
| What they had between them, kept as a running total, but no more than their entitlements | Safe, but a borrower that came back before its lenders lost its loans at once: from 1,980 pages to 1,084 in a scripted test. Every restart would have set off a flood of evictions |
| **The same, with 5 s in which the total may exceed their entitlements** | Chosen. The time limit keeps one stopped guest from holding up a fall of the budget for ever |

## The check

`BudgetAudit` counts the pages that simulated guests really hold, with the DRAM tier, at every install and discard. It compares that with a ceiling, which rises with the budget, and falls to it when the daemon says that its debts are paid.
So the daemon's word can only make the check stricter. A healed cluster must be within the budget itself. Three seeds in four now share memory, and an operator's faults change minimums, maximums, weights and the cap.

The seeds found nothing. Scripted tests with plain expectations, such as "an idle guest lends until a busy one fits", found more than the seeds did, because these faults broke no bound:

- An idle guest never repaid a debt that was smaller than the gap between its two eviction watermarks. Eight of the first twelve tests failed on that.
- The restart in the table above.

Three more came from reading the code and from an older test:

- A guest that held all of its memory evicted nothing, and so could never repay.
- The DRAM tier grew to its full size while the daemon waited for etcd, before the guests of the last daemon were known.
- A guest that is shrinking may take back up to 64 frames. Those had been counted as given up.

## One mechanism

Hosts with `sharing = "none"` use the same budget, with every minimum and maximum at the entitlement. That removed a second path through the pager. It also means that a new guest now waits for the frames of one that is still shrinking.
