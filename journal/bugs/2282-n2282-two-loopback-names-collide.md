# N2282: Two loopback names that share a port collide

Suspected by a model that read the fix for [Z35](1235-z35-debians-hosts-file-puts-nodes-on-loopback.md), and reproduced on processes by a developer (a model). It is new since 0.2.0.

## How it showed

Two pool nodes on one machine had names that led to 127.0.0.2 and 127.0.0.3. The second did not start: "Address already in use".

## Cause

Every name that led to loopback stood for all addresses.

## Fix

That now holds only for 127.0.0.1, 127.0.1.1 and ::1, which installers give to a machine's own name.

## Test

`ListenEndpoint.KeepsApartTwoNamesOfLoopbackThatShareAPort` fails without the fix. Both pool nodes now start.

## Cost

Nodes that share a machine and a port must avoid names for those three addresses. etcd's members look no name up, so they need addresses or ports of their own, as in 0.2.0.
