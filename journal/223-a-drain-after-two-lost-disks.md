# A drain after two lost disks waits for every host

## The problem

One simulator seed of some 50,000 lost pages that had a surviving copy. Two pool nodes lost their disks together, and with them the only catalog that a host had ever written.
The host lost its disk too. While it was cut off, one of the two nodes finished a drain and left.

A recovery doubts its catalog if two members may both have lost a newer one ([131](131-catalogs-are-repaired-too.md)). Only one of the two was still a member.
So the host took "no catalog" for the truth, and gave up its pool pages without asking an operator.

A drain already waited for this reason, until each owner had written a newer catalog. But it knew only the owners of which it or a reachable peer held a catalog.
On paper the same gap could return stale pages, if an older catalog lay on a node that was down during the drain.

## Options

| Option | Trouble |
|---|---|
| A recovery goes on counting a node that has left (on paper) | The doubt must end somehow, or every later host would need all pool nodes to recover. That takes a new mark in each catalog |
| The drain waits for the owners that its peers have fenced (on paper) | A peer that is down or has lost its disk names none |
| **The drain waits for every host whose disk etcd has on record. Chosen** | A restored etcd may not list a new host until that host runs again |

Only a node that has admitted a joint loss waits at all. `Recovery.ADrainDoesNotHideThatTwoNodesLostTheirDisksTogether` fails without the change.

## Wrong guess

We first took the seed for a fault of the new reuse of pool space, and then began to design the first option. Only then did we find that the drain had a rule for this case, with a gap in it.
