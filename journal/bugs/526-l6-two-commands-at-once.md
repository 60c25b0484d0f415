# L6: Two commands at once lose pages

Found by the outside review.

## How it showed

Two `pool rm --force` of running nodes each said that no page was at risk, and together they lost pages. Two `pool drain` left one active node.

## Cause

Each command checked the pool, and wrote its own key in etcd later. Neither saw the other.

## Fix

Once its slow checks are over, a command writes a random number to `checks/pool`, and reads the members again. It fails if one has changed its state. Its retirement or drain is then one transaction that also demands that number. So of two commands, either the earlier one fails, or the later one sees its result. Nothing is locked, and an interrupted command holds nobody up.

The later command cannot rely on nodes that have not heard of the first. It asks a running node for its partners, and refuses if one of them has left ([L7](527-l7-a-partner-that-has-just-gone-silent.md)). A host that still counts on a node that is gone is reported as one that could not be asked.

## Test

`RunningNodes.TwoPartnersAreNotBothRetiredAtOnce`, `RunningNodes.OneThatHasNotHeardOfItsPartnersRetirementIsRefused` and `retirement_test.CommandsAtOnce`. Without the fix, the last reads EIO after the removals, and both drains succeed. The review's scripts `two_pool_rms_lose_pages` and `concurrent_pool_drain` no longer see the bug.

## Cost

Of two such commands that overlap, one fails and must be repeated. etcd has the new keys under `checks/`.

## What failed

At first a command wrote the number before it looked. Two commands that kept trying then voided each other for ever, which two seeds of the simulator showed. `RunningNodes.TwoCommandsThatKeepTryingDoNotVoidEachOtherForEver` keeps the case.

## Attack

Read: every order of two removals, of a removal and a drain, and of two drains; a write that arrives late; an etcd that is emptied during the command. Run: the tests above. No break was found.

Read, not shown: for about a second after etcd is restored from before a node joined, the command has no address for that node, and `--force` treats it as dead. [N874](874-n874-a-moved-node-is-taken-for-dead.md) has since mended that.
