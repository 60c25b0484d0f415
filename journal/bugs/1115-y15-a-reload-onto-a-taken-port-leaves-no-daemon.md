# Y15: A reload onto a port that is taken leaves no daemon

Found by an independent tester (a model) of reloads and the runbook.

## How it showed

The old daemon was killed, and the new one ended with "Address already in use". So did every restart. An address of another machine, and a socket folder with too long a path, also got the old daemon killed.

## Cause

The kill came before the ports and the launch socket were opened.

## Fix

Before the kill, a reload tries to bind both ports, and to make and share a socket in the socket folder. The config's check now bounds `dram`, whose tables are allocated after the kill.

A busy port may be the old daemon's own. So each daemon lists its ports and its device in the file `holdings` of its runtime folder. Release 0.2.0 does not, and a busy port is then taken to be its own. If that is wrong, the new daemon [serves without the port](1114-y14-a-host-without-its-address-serves-nobody.md) until it is free.

## Test

`refused_reload_test` has each of these configs, and `handover_test` the daemon without a list. All fail without the fix. The tester's script now passes.

## Cost

One small file. A host that has lost its address refuses a reload.

## What failed

On paper: finding the old daemon's sockets in `/proc`. It forbids core dumps, so only a successor with the right to trace it could look there.
