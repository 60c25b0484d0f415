# Z35: Debian's hosts file puts nodes on loopback

Found by an independent tester (a model).

## How it showed

`init` was given a pool node's name, which its own machine's `/etc/hosts` led to 127.0.1.1. The node ran, and took no connection at the machine's address. The tester saw the same of hosts.

## Cause

Hosts, pool nodes and their metrics ports bind what the name resolves to.

## Open

The fix left to try: for a name, let `place_on_machine` write a wildcard into `listen` and `metrics`, and the name into `advertise`.

## Test

`ReachablePorts.test_a_name_that_is_loopback_on_its_own_machine` in `tests/daemons/reachable_ports_test.py` is expected to fail. It passes with its trigger left out.
