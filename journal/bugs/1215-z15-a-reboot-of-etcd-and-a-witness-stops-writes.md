# Z15: A reboot of etcd and one witness stops writes while another is down

Found by an independent tester (a model), on real processes.

## How it showed

One pool node of three is down, and the machine with etcd and another reboots. Five of five writes got ENOSPC over 50 s. One was saved 0.4 s after the third node returned.

## Cause

The rebooted witness counts only once the root names its new boot. The root is not written before the roll call, which needs a majority of the witnesses.

## Fix

Open. None was tried. Counting that witness may be unsafe, since it and etcd could both have gone back: try it in `ledger.pml`. If it is, `status` should at least name the roll call.

## Test

`LedgerLimits.ASwapDiskOutlastsARebootOfEtcdAndOneWitnessBesideADeadOne` is expected to fail. In the simulator it failed with all of 12 seeds, and passed without the cold start of etcd.
