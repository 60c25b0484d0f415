# K22: A moved host waits for a pool node that the simulated operator never retires

Found by [the simulator's mixed seeds](../490-the-ledger-under-60000-seeds.md).

## How it showed

In mixed seed 329856 at 4c12ab35, a host waits for pool/2 after a restore of etcd, until the run fails.

## Cause

The simulator's own. `remove_again` in `lab/sim/faults/retirement_faults.cc` tried `pool rm` four times. Three were rightly refused, since the node ran and held only copies. The operator then killed the node, and the fourth try was interrupted at random. So the node was dead and not retired, and the host's wait is the documented one.

## Fix

The product has no bug of its own here. The try that follows the kill is no longer interrupted. With more tries, the seed had passed at that commit.

## Test

None: the seed plays differently on any later build.
