# K26: An overwrite that is in flight when etcd fails gets no answer

Known as a cost of [the ledger](../475-one-ledger-for-each-host.md).

## How it showed

In a pool of two, etcd fails just as a pool page is overwritten. Two minutes later, the write is neither saved nor refused.

## Cause

A change that closely follows another is committed without asking who is in reach. It can then no longer be refused (rule 1), and counts only once a third witness or etcd has it (rules 2 and 3).

## Fix

Open. None was tried. Undo such a change by a further commit, and then refuse it. That is safe only if no recovery can take the catalog that lacks the page.

## Test

`LedgerLimits.AnOverwriteThatIsInFlightWhenEtcdFailsIsAnswered` is expected to fail. In the simulator it failed with all of 12 seeds, and passed with etcd up.
