# A retirement adds no doubt that the records can rule out

## The problem

A host that has lost its disk takes its pool pages back only if no two pool nodes may both have lost a newer catalog ([131](131-catalogs-are-repaired-too.md)).
An outside check found two ways in which `pool rm --force` made such a pair where there was none. In both, about 6,800 pages had two copies throughout, and the only remedy on offer deleted them.

| Case | What happened |
|---|---|
| a | pool/0 died, and later pool/1, with repair finished in between. pool/0 came back on a new disk, and pool/1 was retired |
| b | pool/0 died. A node that had been added but never started was retired, and pool/0 came back on a new disk |

In both, pool/0 had never handed anything over with respect to the retired node, since it was dead at the time. So it admitted a joint loss with it.

## Case a: the proof was in etcd all along

pool/1 had handed over all that it shared with pool/0, and had recorded that. A running pool/1 says so when pool/0 asks for its catalogs. An absent one was judged by pool/0's own record alone.
The host does read both records, but by then pool/0 had taken a new term, which pool/1's hand-over does not cover.

| Option | Trouble |
|---|---|
| Record in etcd the term in which each joint loss happened, and with whom, and let the host compare | A new field and a new rule, to undo an admission that should not have been made |
| A node takes no new term until it has caught up | It could share no catalog for as long as any member is down |
| **A node that is catching up also reads the absent peer's record. Chosen** | One read of etcd for each absent peer, every 300 ms while it waits |

This is the test that `list_catalogs` already made, so there is no new rule. The hand-over must cover the term in which the node lost its data. If the node paired with that peer again
after an absence, it took a higher term in etcd first, and it waits as before. The change also ends a needless wait: pool/0 now finishes catching up while pool/1 is merely down.

## Case b: a node that never joined

Such a node held nothing, just like one that has drained. So `pool rm` now writes its record as `LEFT` before it retires it, and no daemon needs a new rule.

Our first idea was that every reader of the roster should take a retired node without a record for one that never joined. That could return stale pages. etcd may have been restored from before the node joined,
and the node may have held the newest catalog. So the command decides, once, and asks the pool first. If any pool node knows the number, the removal counts as forced.
If two or more cannot be asked, the command refuses, which costs nothing, because no node that answered is waiting for that one.
A recovery learns of members that etcd has forgotten from the same source, all pool nodes but one. So the command takes away no doubt that a recovery at that moment would have had.

Two races had to be closed. The record is created by a compare-and-swap, so a node that joins during the command is not marked as drained. And the roster's retirements are now read before its members.
In the other order a reader could miss the new record, see the retirement, and remember it as forced for good.

## What still counts as a joint loss

A node that joins while another is dead, and dies itself within ten seconds, has handed nothing over. Nothing that survives shows that the two never met.

## How it is checked

The simulator had both spaced losses and retirements, but never together. Now each dead node of the spaced losses is retired three times in ten, and a node that never started is retired at random moments.
Before the fix, 9 of the first 600 seeds failed: eight as in case b and one as in case a. `lab/sim/run/retirement_test.cc` and `tests/host_start_test.py` script both cases.
