# K17: After a cold start of etcd, a host with an old disk waits for an order

Found by the audit's `witness_of_five_goes_back`, in one of two runs.

## How it showed

In a pool of five, the host and one witness reboot on old disks, and etcd makes a cold start. The host waits for `trust-catalog`. The audit gave no order, and so counted 830 pool pages as lost.

The script waits likewise. After the order, every pool page reads right: `LedgerLimits.TrustingTheCatalogAfterThatColdStartReturnsEveryPoolPage` passes.

## Cause

Rule 13 asks for an order if two nodes are unsure. The rebooted witness is one, and the node outside the set counts as the other (`may_have_lost_a_pair`). Why only one of the audit's runs waited was not found.

## Fix

The root names the boots in which the host's last start heard the nodes outside its set, its *bystanders*. If each of them still answers in that boot, none has lost a record since that root was written, and they do not count as unsure.

The order stays if one of them has rebooted, joined or left since that start, as after a general power cut. It also stays in a pool from which a node has ever left, since nothing dates that. That node and the rebooted witness may then have had the only newer catalog.

## Test

`LedgerLimits.AHostRecoversAfterAColdStartIfThreeWitnessesOfFourVouch` was the expected failure. `ButNotIfTheFifthNodeHasRebootedToo` keeps the wait, which guards against a stale page, and `ThatRebootCostsNoOrder` shows it as an expected failure. Spin checks the rule with an old etcd and up to three old pool disks.

## Cost

13 bytes in each root for each node outside the set.
