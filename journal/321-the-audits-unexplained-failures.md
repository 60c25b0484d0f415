# The audit's unexplained failures

Five scenarios of the audit had each failed once, and nobody knew why ([224](224-the-audit-and-fresh-seeds.md), [310](310-checking-reuse-faults-and-sharing.md)). A sixth failed while we looked.

## A host started although both copies of a frame were bad

This could have been a fault of safety, so we repeated the failing step 50 times, and read the disk each time before damaging it.

| The log when the host was killed | Trials | The host started |
|---|---|---|
| Sealed | 45 | 0 |
| Its last commits were under 0.1 s old, and not sealed | 5 | 3 |

`journal_beyond_repair` assumed that a host has nothing more to write once three pool nodes are down. But it goes on overwriting local pages.
In all three starts the damaged block held only unsealed commits, and the simulated reboot had erased the rollback marker. A power loss during a commit leaves the same bytes,
so the host must start ([141](141-telling-damage-from-the-end-of-the-log.md)), and the promises already said so. The check was wrong.

After a reboot it now damages the newest sealed frame, if that is older than the third newest. It also demands that whatever was written half a second before the kill is sealed. An independent review accepted that.

Our first guess was that a checkpoint had just made the frame needless. The log's start lay at least 33 commits earlier in the trials that we read.

## `pool drain` refused because no node answered

The command gave the pool the 1.5 s of one status poll, and counted a silent node as having no room. Pausing two nodes for 3 s gives such a refusal every time, which tells the operator to add a node.
That is the system's fault, whatever delayed the answers. The command now asks again for up to 10 s before it refuses, as long as some node is silent.

## `without_etcd`

Its logs were lost, and it passed all 12 of our runs, so we cannot prove a cause. We did see one way in which any scenario can fail on a crowded machine.
Run as root, the daemons raise their own priority, and etcd and the commands do not. When we started 14 scenarios at once on 8 cores by mistake, the load reached 190, and `host_disks` failed
before its first fault because etcd did not answer `vm add` in time. `without_etcd` had failed in the same way under busy loops ([222](222-slow-answers-from-etcd-members.md)). Running guests do not depend on those answers.

## An idle guest's last bytes never left local NVM

`lost_memory` waits until an idle guest has no local bytes, and then destroys the host's disk. In five of nine runs on a crowded machine, one or two pages were still local after 120 s.

We first blamed the demoter, which takes the extents with the most cold bytes and might never reach a cold page among busy ones. We made it take the coldest page first (9fce90a),
and three trials seemed to confirm that. Then the scenario failed four more times. We had overlooked that the count of pool pages stood still while the local count fell:
all swapped-out pages were in the pool within 40 s. What lingered were swap-cache copies of resident pages, which stay until their room is wanted and do no harm.

So that change is undone, and the check was wrong. It now goes on once the VM's map shows no swapped-out page outside the pool. An independent review accepted that.

## Guests on a slow disk

`full_and_undisturbed` and `full_after_losing_a_node` had failed during a spell of 100 ms syncs, which was put down to the eviction window. We added 100 ms to every durable write of every node, for the whole of both scenarios.
With the new window the first passes. In the second, one act of a guest with 96 frames still took 20.5 s, where the checker allows 20, and a pass over a whole disk took more than its 120 s. No page was wrong or refused.
So that failure can still happen on such a disk. Both scenarios pass on an ordinary disk.

## The whole audit

Each run was on machines of 8 cores, and none skipped a scenario.

| Commit | Scenarios at a time on a machine | Passed | Failed |
|---|---|---|---|
| 6b03f82, with the new `journal_beyond_repair` | 6 | 111 | |
| 78f4384, with an early form of [the disks' threads](320-a-thread-for-each-swap-disk.md) | 6 | 110 | `lost_memory` |
| 0982e70 | 6, and for some minutes 14 | 110 | `host_disks`, in those minutes |
| 70aeeba | 4 | **113**, with 17 million requests to disks | |

The last took 12 minutes on four machines.

## Code that nobody else had read

| | Verdict |
|---|---|
| The drain that waits for every host (9b65201) | Right. A host that is dead for good blocks such a drain until it is removed, and the message names it |
| The random pair for a catalog (915cfbd) | Right. We feared that growing timeouts would leave few draws in 10 s. But a node that cannot reach its partner refuses at once, so attempts come every 20 ms |
| `IoThreads` | Right. A pause is always followed by a check that resumes it. A connection's callbacks may be destroyed on the I/O thread, which is safe only because none of them owns anything |
| `Admission::discard` | Right. It frees pool pages without waiting for a catalog. That cannot bring back a page, since the VM is closed and its removal is in the journal first |
