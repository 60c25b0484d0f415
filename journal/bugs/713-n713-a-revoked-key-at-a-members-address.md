# N713: A revoked key still works at its member's address

Found by a reviewer who attacked another fix.

This is what was left of [S6](556-s6-a-revoked-member-commits.md).

## How it showed

A member's key was revoked, and the member joined again with its new key. A process with the old key then took its place at the same address, and committed a write.

## Cause

The other members dial that address again, and etcd checks no revocation list on a connection that it dials. The thief must be able to answer there, by holding the machine or its network.

## Fix

etcd no longer dials any address. Its member list names a Unix socket for each member, such as `unix://to-2.sock:0`. That path is relative to each member's own runtime folder, so one list serves all.
The process of the peer proxy listens there, and dials the address in the config. It relays nothing unless the certificate is that very member's, and ends the connection when it is revoked. etcd holds no key any more.
etcd starts only once those sockets exist, because a new member asks the others just once whether it has run before.

One of two members has no quorum once it refuses the other, so there `keys revoke` first tries the removal.

## Test

`revoked_address_test`, whose first case fails without the fix. It is also the case that first showed the bug.

## Cost

Messages between members take one more hop over a Unix socket. On a crowded machine a write took 8.4 ms with it and 8.0 ms without, in the median of 300; it was not measured on a quiet one.
The member list has changed, so the etcd disks of earlier builds cannot be used. `etcdctl member list` shows sockets instead of peer addresses.

## What failed

Considered, not tried: a proxy from etcd's environment sees only encrypted bytes. Trusting just the members' present certificates needs a restart of every member at each renewal.

## Attack

Read only: the check of the name and of revocations on a dialled connection, the sockets' permissions, and a member list that a thief has changed, whose strange entries the removal takes out. No hole was found.
In a cluster of two, the removal that now comes first can leave the stolen key working for 30 s more, before the command succeeds.

The fix's author ran the campaigns against etcd's members, killed the proxy, revoked the leader, and dropped all packets between members for 30 s. Writes went on 1.3 s after that ended.

The audit's `everything_goes_back` failed once of two runs, with 130 runnable processes on 32 cores: guests waited 29 s where it allows 20. Its steps after `--alone` take about 10 s with and without the proxies, of which etcd itself waits 5 s before it adds a third member.
But one comparison under that load gave 19 s against 13 s, so the proxies may cost time when processors are scarce.
