# K16: After a general power cut, one dead pool node keeps every host from serving

Known as a cost of [the ledger](../475-one-ledger-for-each-host.md).

## How it showed

Everything loses power, and one pool node of three does not return. The host waits for it to answer or be retired.

## Cause

A cold start of etcd may have been on old disks. So the host cannot trust the set of witnesses that etcd names, and hears every pool node (rule 12).

## Fix

Open. None was tried. It needs a proof that etcd has lost nothing in a cold start. Without one, a shorter wait risks stale pages, so the campaign's scene `general-power-cut` demands the wait.

## Test

`LedgerLimits.AHostStartsAfterAGeneralPowerCutThatKillsOnePoolNode` is expected to fail. In the simulator it failed with all of 12 seeds, and passed when the node returned.
