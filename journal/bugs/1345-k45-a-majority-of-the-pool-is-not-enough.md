# K45: Writes are refused without etcd, although three pool nodes of five are up

Known as a cost of [the ledger](../475-one-ledger-for-each-host.md).

## How it showed

etcd and two of a host's four witnesses are down in a pool of five. No write to a swap disk is saved.

## Cause

A change needs three of the four witnesses, and only etcd can record that the fifth node has taken a place.

## Fix

Open, and not tried. Five witnesses would cover this case, at one more message for each commit, but a pool of eight would have the same wait with three nodes down. Counting fewer than a majority gives a stale page in Spin (`MAJORITY_OF_THE_SET`).

## Test

`LedgerLimits.ThreePoolNodesOfFiveRecordAWriteWithoutEtcd` is expected to fail. In the simulator it failed with all of 12 seeds, and passed when one of the two dead nodes was no witness.
