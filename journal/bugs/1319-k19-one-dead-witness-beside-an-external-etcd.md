# K19: With an external etcd, one dead pool node blocks a rebooted host

Known as a cost of [the ledger](../475-one-ledger-for-each-host.md).

## How it showed

One witness of four has been dead for a minute when the host reboots. The host waits for it to answer or be retired.

## Cause

An external etcd may go back without saying so, and may then have forgotten that it stood in for a witness. So a start hears its whole set (rule 13).

## Fix

Open. None was tried. A running host could drop a long-dead witness from its set, once the others have recorded that. Merely asking a majority gives the stale page of `ExternalEtcdThatWentBack`.

## Test

`LedgerLimits.WithAnExternalEtcdAHostRebootsBesideOneDeadWitness` is expected to fail. In the simulator it failed with all of 12 seeds, and passed with the witness alive.
