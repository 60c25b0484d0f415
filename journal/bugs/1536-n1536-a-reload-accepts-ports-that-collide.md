# N1536: A reload accepts two ports that no restart can open

Found by an independent tester (a model) of the fixes to the operator's tools.

## How it showed

`listen = "0.0.0.0:P"` with `metrics = "127.0.0.1:P"` passed a reload, with a warning. After the next crash no daemon started, in two runs of two.

## Cause

The check that came with [Y15](1115-y15-a-reload-onto-a-taken-port-leaves-no-daemon.md) compared the two as text.

## Fix

They may share a port only if they name two different IP addresses, and neither is a wildcard.

## Test

`refused_reload_test.RefusedReload.test_a_port_that_is_taken` fails without the fix.

## Cost

A config that gives both one port, and tells them apart by a host name or by a wildcard of one address family, needs IP addresses or another port.
