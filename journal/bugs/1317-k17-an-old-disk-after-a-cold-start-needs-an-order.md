# K17: After a cold start of etcd, a host with an old disk waits for an order

Found by the audit's `witness_of_five_goes_back`, in one of two runs.

## How it showed

In a pool of five, the host and one witness reboot on old disks, and etcd makes a cold start. The host waits for `trust-catalog`. The audit gave no order, and so counted 830 pool pages as lost.

The script waits likewise. After the order, every pool page reads right: `LedgerLimits.TrustingTheCatalogAfterThatColdStartReturnsEveryPoolPage` passes.

## Cause

Rule 13 asks for an order if two nodes are unsure. The rebooted witness is one, and the node outside the set counts as the other (`may_have_lost_a_pair`). Why only one of the audit's runs waited was not found.

## Fix

Open. None was tried. Let nodes outside the set vouch, which needs a record of their boots.

## Test

`LedgerLimits.AHostRecoversAfterAColdStartIfThreeWitnessesOfFourVouch` is expected to fail. In the simulator it failed with all of 12 seeds, and passed without the cold start.
