# N825: Domains that wait for etcd hold up guests that need none

Found by an independent tester of the clients and connectors.

## How it showed

While etcd was down, 40 libvirt domains were starting on a host. A guest that was migrating there stood still for 28 s, and `tierswap run` took 13 s (P18, P59).

## Cause

A host answers 16 launchers at a time. Each domain held one of those places for as long as it waited for its new VM.

## Fix

Only 12 may wait for a new VM. Further ones are told to ask again, which they do by themselves.

## Test

`launch_test.OwnHostTest.test_nor_does_it_wait_behind_domains_that_need_etcd` fails without the fix. The tester's script passes.

## Cost

In a boot storm, domains beyond the twelfth are not admitted in the order of their starts, and each may wait up to a second between its attempts.

## What failed

Nothing.

## Attack

The script that showed the bug passes, and so does the test. Only read: a place is given back however an admission ends, and a launcher that is turned away asks again without a limit. No storm of real domains was run. Nothing was found.
