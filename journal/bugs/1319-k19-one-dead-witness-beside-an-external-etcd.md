# K19: With an external etcd, one dead pool node blocks a rebooted host

Known as a cost of [the ledger](../475-one-ledger-for-each-host.md).

## How it showed

One witness of four has been dead for a minute when the host reboots. The host waits for it to answer or be retired.

## Cause

An external etcd may go back without saying so, and may then have forgotten that it stood in for a witness. So a start hears its whole set (rule 13).

## Fix

Open, and no shorter wait is safe. Since [K2](1302-k2-a-restarted-node-forgets-the-roots.md), a start waits for every pool node, so dropping a long-dead witness from the set would gain nothing.

Spin shows a stale page without `START_HEARS_THE_SET`, and also without `START_HEARS_EVERY_NODE`. In the second, only etcd records a write, and one node reads that root. etcd and the host's disk go back, and that node is silent. The nodes that answer hold what they would if it had been dead all along. The built-in etcd announces its restores, and has no such wait.

## Test

`LedgerLimits.WithAnExternalEtcdAHostRebootsBesideOneDeadWitness` is expected to fail. In the simulator it failed with all of 12 seeds, and passed with the witness alive.
