# K54: The ports of a node that is added to `up` are not reserved

Found by a developer (a model) while tracing a failed restart; see [entry 433](../433-make-test-in-a-quarter-of-an-hour.md).

## How it showed

After `host add` or `pool add` on a local cluster, nothing kept another cluster or an outgoing connection off the new node's ports while it was down.

## Cause

A reservation is a pair of sockets, and ended with the command that had picked the ports.

## Fix

`up` reads its folder's configs once a second, and reserves the ports that are new. The command returns once it has, or after 5 s.

## Test

`added_ports_test` fails without the fix.

## Cost

Those commands take up to a second longer on a local cluster. For that time the ports are free, before the node has ever run.
