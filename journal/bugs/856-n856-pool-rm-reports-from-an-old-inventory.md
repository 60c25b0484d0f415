# N856: `pool rm` reports a loss from an old inventory

Found by an independent tester of the operator's tools. It is open.

## How it showed

One of four pool nodes was drained and removed. Within 10 s another died. `pool rm` said that no running node had a copy of 8.1 MiB, and yet every page read back.
The other way round, 4 s after a `pool add` and with two nodes dead, it named 5.3 MiB, and some seconds later 8.3 MiB. Both break P70 and P71.

## Cause

The figure is each host's own. Pool nodes move segments without telling the host, which learns who holds them from an inventory every 5 to 15 s. The command states the figure as a fact.

## Fix

None. The runbook says to ask again.

## Test

`retirement_test.DeathJustAfterADrain` is expected to fail. It shows the false alarm, and passes if an inventory happens to come in time. No test shows the figure that is too small.

## Cost

None.

## What failed

These were weighed on paper, and none was built.

- The command cannot see how old a host's inventory is. Saying so takes a new field in the host's status.
- It could always wait 15 s and ask again. That delays every retirement of a dead node, and proves nothing if an inventory is slow. Waiting only when a loss is reported would miss the worse case, in which none is.
- The host could take an inventory whenever a link goes down. That is the likely fix. It adds messages to every fault of every simulated run, and there was no time left to test that.

## Attack

There is no fix to attack.
