# Y12: A restart or reload under the unit ends the guests that arrive during it

Found by an independent tester (a model) of reloads and the runbook.

## How it showed

With QEMU in `guest_group`, five of five guests that attached during a restart ended with "Permission denied". A migration's target was killed.

## Cause

systemd gives a `RuntimeDirectory` its mode, here 0700, before each process of the unit. The folder stayed closed until the new daemon had opened it to the group again.

## Fix

The host's unit has no `RuntimeDirectory`. The daemon makes the folder itself.

## Test

`handover_test.SocketFolder` checks the unit, and that the daemon makes the folder with the right mode. The tester's script, which does to the folder what the unit has systemd do, passes with a restart and with a reload. `tests/kernels/under_systemd.py` starts, reloads and restarts the unit under a real systemd, in an emulated machine. It fails with the former unit.

## Cost

None.
