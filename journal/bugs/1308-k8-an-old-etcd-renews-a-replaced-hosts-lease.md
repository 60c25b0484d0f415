# K8: An old etcd renews the lease of a replaced host without a pool

Known since [the lease](../419-the-lease.md). Its other half, the clients that stay connected, is [X23](1023-x23-a-replaced-host-answers-its-client.md).

## How it showed

A host without a pool is taken over, and etcd then has a cold start on disks from before that. The replaced machine serves old pages. In the simulator it did so after reconnecting, restarting or rebooting, although its successor reached etcd a second later.

## Cause

Such a host has nobody to hear in a roll call, so whichever daemon reached etcd first got a lease.

## Fix

The successor gets 5 s to speak up.

- A running daemon whose lease has lapsed writes its root in the new era, which stops any daemon with an earlier epoch. The root counts only after it has stood for that time. A daemon that still holds its lease need not wait, since no successor can have served.
- A start waits as long before it takes an epoch, as for [K6](1306-k6-a-replaced-clone-takes-the-host-back.md).
- A successor that is still waiting out the lease [begins again](1021-x21-a-start-ignores-a-restore.md).

That left the replaced machine to serve while its successor was down or cut off, even if etcd had gone back by days. So a host without a pool now gives its empty set of witnesses a new number every 10 s, and its disk notes that with the next write to a swap disk. If it finds an earlier number there and has no lease, it waits for `trust-disk`, running or starting (`ORDER_FOR_A_FORGOTTEN_SET`). No format changes.

That is a fix in part. etcd's disks may date from those last 10 s before the machine was cut off, or from between then and the move. If its daemon has restarted since, the same goes for the time since 20 s before its last write ([N2044](2044-n2044-idle-commits-make-a-current-copy-old.md)). So [a move revokes the former machine's key](2461-n2461-a-move-revokes-the-former-key.md), which etcd's members remember whatever their disks hold.

## Test

`MoveThatEtcdForgets` in `lab/sim/run/live_rival_test.cc`. All six cases of `TheSuccessorHasTimeToSpeakUp` fail without the first fix, and `AMachineThatMissesItsOwnRecordNeedsAnOrder` without the second. `TheReplacedMachineWaitsWhileItsSuccessorIsCutOff` and `SoDoesOneThatWasIdleAndHasRestarted` needed the order below: no key is revoked in them. `move_test.HostWithoutAPool` plays the move with a revocation.

## Cost

After a cold start of etcd, the swap disks of a host without a pool wait 5 s longer, if its lease has lapsed or it has rebooted. If etcd has visibly gone back, they wait for an order instead, on the successor too ([N2462](2462-n2462-a-successor-waits-after-an-old-etcd.md)). A plain reboot of etcd needs none. An idle host without a pool makes two writes to etcd every 10 s, and a busy one a further commit.

## What failed

On paper: an order after each cold start would close the rest. But a single machine that runs etcd and a host would then need one at every reboot.

## The rest: an order after each cold start

The former key still works after a move to a clone with a current disk, which nobody orders, and after a move from a release before 0.4.0. To the old daemon, a cold start of etcd on disks from just before that move looks exactly like a plain one. Spin finds the stale page with `RECENT_COPY=1`.

So since 0.5.0 a host without a pool waits for `trust-disk` in any new era, running or starting, unless it has kept its lease (`ORDER_AFTER_A_COLD_START`). The objection above holds only for a standalone host, which is [exempt](1306-k6-a-replaced-clone-takes-the-host-back.md#the-rest-an-order). So is a host whose disk is current and has no swap disk, since paged guests check their own pages. An old or empty disk is not: it could not know, and its start would hide the new era from the right one.

The two expected failures now pass, and Spin finds no stale page. [N2462](2462-n2462-a-successor-waits-after-an-old-etcd.md) has become the rule.

**Cost.** One order for each such host after a general power cut, or when all of etcd reboots and is away for over 30 s, or reboots while the daemon restarts.

## What is left

- **An external etcd** begins no era, and knows no revocation. If it is restored unannounced to between the former machine's last contact and the move, that machine serves again (`SilentRestore.NorThatOfAHostWithoutAPool`, expected to fail). `--take-over` states that risk, but a clone's move has no order. The same fix would need an order at each restart of the daemon. Left to try: refusing swap disks on such a host. A host with a pool [is safe](3751-g14-a-retired-witness-revives-a-replaced-host.md).
- By reading: a replaced machine without swap disks starts without an order. If it then changes something, it can make its forgotten successor's disk look old.

## The attack on the order

An independent tester (a model) started a guest while etcd rebooted, on a host that had no swap disk. Its new VM counted as one until the guest attached, so the host asked for the order, and that start and all later ones hung. Only named VMs count now, also unused ones, since a successor may have written to them. While the order is due, a new VM is refused by name instead of waiting, also after a restore (H4). `HostWithoutSwapDisks.NorIfAGuestStartsJustAsEtcdReturns` and `HostWithoutAPool.RefusesAGuestsStartByNameUntilItHasItsOrder` show both.
