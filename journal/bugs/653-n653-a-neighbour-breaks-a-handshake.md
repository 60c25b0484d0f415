# N653: A neighbour breaks every handshake of a disk's holder

Found by a reviewer who attacked another fix.

## How it showed

In the attack on [S5](555-s5-a-neighbour-reads-swap.md). While a hypervisor was connecting again after a restart of the daemon, a neighbour opened 64 connections and said nothing. The hypervisor's connection was closed. Repeated, that keeps a guest from its swap.

## Cause

When all of a VM's connections are taken, a new one closes the oldest that is still in its handshake. Who had connected was checked only later.

## Fix

A process that would be refused the disk closes no other connection. The holder still closes one of the neighbour's.

## Test

`neighbour_test.HolderTest.test_a_neighbours_connections_do_not_keep_a_hypervisor_from_connecting_again`. It fails without the fix.

## Cost

While all connections are taken, a process that would be refused gets a hang-up instead of the reason.

## Attack

Its test was run again, and the rest was read. Only a process that may open the disk closes a handshake, and while the holder lives that is the holder, root or the daemon's user. Nothing was found.
