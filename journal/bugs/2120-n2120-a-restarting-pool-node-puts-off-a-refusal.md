# N2120: A pool node that keeps restarting puts a refusal off for ever

Found by an independent tester (a model) of the pool's fixes, on real processes. It came with the fix for K99.

## How it showed

A host and its pool were full, and one of three pool nodes restarted every 7 s. A write got no answer in 90 s. Release 0.2.0 refused it after 10 s.

## Cause

`Demoter::awaits_repair` counts the first 12 s of every silence as progress, so each restart starts the write timeout again.

## Fix

Only the first silence since the host's last demotion gets those 12 s.

## Test

`FullHost.test_refuses_beside_a_pool_node_that_keeps_restarting` fails without the fix.

## Cost

A host that has demoted nothing since one outage does not wait for repair to begin in the next.
