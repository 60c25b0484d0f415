# K26: An overwrite that is in flight when etcd fails gets no answer

Known as a cost of [the ledger](../475-one-ledger-for-each-host.md).

## How it showed

In a pool of two, etcd fails just as a pool page is overwritten. Two minutes later, the write is neither saved nor refused.

## Cause

A change that closely follows another is committed without asking who is in reach. It can then no longer be refused (rule 1), and counts only once a third witness or etcd has it (rules 2 and 3).

## Fix

Open. Both witnesses may already hold a catalog without the page's old copy. If the host refused the write and then lost its disk, a page with two good copies would be lost. To undo the write first is itself a change that must count, and that takes the same third record. Spin shows a stale page for a refusal after the commit (`REFUSAL_BEFORE_COMMIT`), and for an answer on two witnesses (`DROP_ON_THREE`). So the write waits.

## Test

`LedgerLimits.AnOverwriteThatIsInFlightWhenEtcdFailsIsAnswered` is expected to fail. In the simulator it failed with all of 12 seeds, and passed with etcd up.

## Left to try

Nothing. The fault model lets a swap disk wait while too few can vouch for its write, and both ways to answer sooner give a stale page.
