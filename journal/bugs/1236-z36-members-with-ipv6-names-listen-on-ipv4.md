# Z36: Members whose names have only IPv6 addresses listen on IPv4

Found by an independent tester (a model) of deployment.

## How it showed

`init` was given names that had only IPv6 addresses. The members listened on 0.0.0.0, and no node served.

## Cause

Every name became the IPv4 wildcard.

## Fix

A name becomes `[::]`, which the proxies open for both families. Only a kernel without IPv6 gets 0.0.0.0.

## Test

`EtcdListenAddress.CoversIpv6ForAnyOtherName` fails without the fix. The tester's script passes.

## Cost

None.

## What failed

Nothing.
