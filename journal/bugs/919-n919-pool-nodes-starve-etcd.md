# N919: Pool nodes and hosts starve an etcd member on their machine

Found by running the tests on a crowded machine.

## How it showed

With four to seven times more work than cores, `vm add` and other commands failed now and then with "no answer in time", and `status` showed ETCD_DOWN. That failed `audit_test` once, and several scenarios of the audit. etcd's log showed reads that took up to half a second.

## Cause

A pool node runs at a nice value of -20 and a host at -10, but a member ran at 0. On a core that it shares with a busy pool node it gets about 1% of the time. The documents allow members on the pool's machines.

## Fix

A member raises its priority to a pool node's before it starts its supervisor and etcd, which inherit that.

## Test

`etcd_member_test.Priority` fails without the fix, if it may raise a priority at all.

## Cost

A busy member now takes its share of a core from a pool node, and runs ahead of everything else on its machine. The figures are under Attack.

## What failed

Nothing.

## Attack

A whole `tierswap up` cluster was confined to one core of a crowded machine, under random NBD writes through both hosts, while `vm add`, `vm rm` and `status` ran in a loop for 20 to 40 s. The fix removes the failure:

| Members | Runs | Commands that failed | ETCD_DOWN | Slowest command | NBD writes |
|---|---|---|---|---|---|
| Old binary | 2 | 2 of 10 | 3 of 5 | 11.6 s | 18 to 23 MiB/s |
| New, set back to nice 0 | 2 | 2 of 18 | 1 of 9 | 6.8 s | 19 to 23 MiB/s |
| New | 3 | 0 of 230 | 0 of 115 | 1.0 s | 7 to 15 MiB/s |

In each pair of failures, a `vm add` got no answer from etcd, and its `vm rm` then found no VM. Every thread of etcd and of its supervisor has the priority. A cluster run without privileges logs one warning for each member, is healthy and adds a VM.

The cost is real when the members are busy. With no commands, writes ran at 24 MiB/s at either priority. The lower figure in the table comes with many more commands served. A client with no key that flooded all three members with TLS handshakes cut writes from 20 to 24 MiB/s to 7, and the slowest write went from 0.5 s to between 2.2 and 3.5 s (two runs each). No write failed. `status` said STALLED just after the load, with or without the fix, and HEALTHY 8 s later where that was checked.

The written data was not read back. A flood by a client with a key, and the systemd units, where control groups may outweigh nice values, were not tried.
