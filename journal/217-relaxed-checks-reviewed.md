# Relaxed checks, reviewed by someone who did not write them

## The problem

When a fault test fails, the system is to be mended. A test that is itself wrong may be replaced, but only by one that is as strict, and only after a review by someone else.
Five commits had relaxed a limit or an expectation with no such review. The tests that had been ported from the first outside check were also weaker than its scripts.
For each we asked what the old check forbade that the new one allows, and whether the promises allow it.

## Verdicts

| Change | Verdict | Now |
|---|---|---|
| dce6cf2: the audit ignores a count of pool pages from around a fault | **Too wide** | It ignores one only around a fault of the VM's host, or while two pool nodes are out of reach |
| dce6cf2: a VM is judged by the status of the first VM of its name | Right | Unchanged |
| 3156709: a host waits if two of five pool nodes are down and the others have rebooted | Right, but it dropped a case | That case is back, and the host must serve by itself once the two return |
| db01386: an idle pool has 15 s to stop writing, not 5 s | **Too wide** | 5 s, unless a segment has moved |
| 06bba4c and a895e45: a flooded host may have two more network sockets | **Too wide** | Exactly 32 more descriptors, apart from the connections to etcd, which have their own bound |
| The ported tests wait 120 s, where the scripts waited 25 to 30 s | **Not justified** | 25 s |
| The ported test of an old disk takes every node down, where the script left the pool up | **A case was lost** | Both are tested |

No restored check found a fault in the system.

## Reasons

**Counts of pool pages.** The status shows a page in the pool before a catalog lists it, and the promises say so. A count from a time when no catalog could be stored therefore proves nothing, and the old check was wrong to trust it.
But the new one ignored counts around any fault. fa6e431 had narrowed that to the VM's host and the pool, which still took in a cut between the host and etcd, and any fault of a single pool node.
Neither holds up a catalog for long. The check now uses the rule that excuses a long wait. `tests/audit_test.py` doctors a history for each case.

**The first VM of a name.** A scenario that reuses a name records the later VM's requests under another label. So the requests under the name itself are the first VM's, and the old check judged them by a stranger's quota and host.
That could wrongly excuse a refusal as well as wrongly forbid one.

**Three rebooted nodes of five.** We checked the argument of [133](133-a-pool-node-that-reboots.md#what-cannot-be-had) for this case. Suppose that etcd and two nodes fail, and the host goes on recording its counter on the other three.
Then the host and one of those three reboot on disks from the start of the outage, and the other two go down. Every node that is up, and etcd, holds just what it would after a power cut at the start of the outage.
A host that served in one case would serve stale pages in the other, which `witness_of_five_goes_back` plays. So the old expectation contradicted the second promise.
The commit also removed the case in which etcd reboots too, and only checked that the host served again in the end. Both are mended.

**The idle pool.** Rebalancing is a legitimate write, and may begin after 3 s. But the longer wait excused every write in those ten seconds, such as nodes that go on recording each other's counters, which is what the test is for.
Today's pool is silent after 1 s. The test now allows writes between 5 and 15 s only if some node's used bytes have changed.

**A flooded host's descriptors.** A host does open a connection to etcd whenever two calls overlap, so the old limit failed by chance. But the remedy would also have hidden two leaked sockets of any other kind.
Its comment was wrong too, and we repeated the mistake: our first version allowed two connections to etcd in all, and failed. Each loop has its own client, so a host with one shard may keep four.
It then passed 20 runs of 20, at a load average of 200 on 32 cores.

**The time limits.** A limit on how long a node takes to serve again is part of what these tests check: a host that needs 100 s to restart has stopped its guests. The scripts are gone, so we could not match each limit, and took the lower figure for all.
It applies to starting, becoming healthy, refusing a disk, repair and each NBD answer in `host_start_test`, `bad_block_test`, `wrong_secret_test`, `thin_vm_test` and `request_limits_test`.
They passed at a load average of 150 to 200, so a busy machine is no reason for 120 s. The tests of removal and of direct I/O check no time, and keep the general limit.

**The old disk without etcd.** With every node down, a host has nobody to be misled by. With the pool up, a majority answers, and a host that took that for enough would serve. That is the case in which the script had read stale pages.
It is tested again, with and without a reboot, and the host must stay silent for 5 s after it has said what it waits for.
