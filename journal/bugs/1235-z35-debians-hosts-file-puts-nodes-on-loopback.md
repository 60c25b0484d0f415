# Z35: Debian's hosts file puts nodes on loopback

Found by an independent tester (a model).

## How it showed

`init` was given a pool node's name, which its own machine's `/etc/hosts` led to 127.0.1.1. The node ran, and took no connection at the machine's address. The tester saw the same of hosts.

## Cause

Hosts, pool nodes and their metrics ports bind what the name resolves to.

## Fix

A name that leads to loopback now stands for every address, unless it is `localhost` or its like (`src/io/linux/listen_address.cc`). etcd's members had that rule already. A name that leads elsewhere is bound as before. [N2282](2282-n2282-two-loopback-names-collide.md) narrows this to the addresses that installers write.

## Test

`ReachablePorts.test_a_name_that_is_loopback_on_its_own_machine` fails without the fix.

## Cost

A `metrics` port that was kept private by such a name is now open. It needs a loopback address or `localhost`.

## What failed

On paper, having `init` write wildcards for every name. That mends no existing config, and opens the ports on all of a machine's networks even where the name is right.
