# Z15: A reboot of etcd and one witness stops writes while another is down

Found by an independent tester (a model), on real processes.

## How it showed

One pool node of three is down, and the machine with etcd and another reboots. Five of five writes got ENOSPC over 50 s. One was saved 0.4 s after the third node returned.

## Cause

The rebooted witness counts only once the root names its new boot. The root is not written before the roll call, which needs a majority of the witnesses.

## Fix

The wait stays, and `status` now names the node that the host must hear. It had said nothing, or named etcd and the pool although both were up.

Two ways to end the wait were tried in `ledger.pml`, and Spin found a stale page with each:

- Counting a rebooted witness that has its old disk id (`ROLL_CALL_NAMES_THE_BOOT`). That node and etcd may have gone back from a take-over, of which the silent node still knows.
- Renewing the lease without etcd once every pool node answers (`LEASE_NAMES_THE_BOOT`). Two rebooted nodes may have forgotten a successor, of which etcd still knows.

A third way was built, and taken out again. A host that still holds its lease when it sees a cold start would skip the roll call, since no successor has served, and one that waits begins again. Spin passed seven instances with it, and found a stale page in the first whose starts may be cut short (`TRY=NO_ROLL_CALL_UNDER_A_LEASE`). The successor's first commit has raised its disk above every head that the old daemon can write. So when it begins again, it misses the writes since.

To mend that, a start would have to believe heads that a fenced daemon may have sent, and give up a current disk for them. It would help only if the reboot takes under 30 s.

## Test

`LedgerLimits.ASwapDiskOutlastsARebootOfEtcdAndOneWitnessBesideADeadOne` is expected to fail. In the simulator it failed with all of 12 seeds, and passed without the cold start of etcd.

`RebootedWitness` plays both waits, each with and without a forgotten successor. It fails on the former texts. `ColdStartUnderALease` plays the third way's stale page.
