# The final check

The promises were listed again from the requirements, the documents and `--help`, by someone who had written none of the system and
had not read its source, and checked with `tests/audit` ([journal/070](070-independent-check.md) says how it judges). New this time:
separate machines with real power loss, and five scenarios. Both kinds of run were made on **7310ec4**. The remedies
came after it, so the audit on one machine was repeated on **1c94956**. The run on separate machines was **not** repeated on that commit.

## Results

No run read a wrong or stale page, lost a page of which a copy survived, or showed a VM beyond its quota or a grant beyond capacity.

| Commit | Where | Requests | Verdict |
|---|---|---|---|
| 3489acb | Machines, the faults listed below | 1,297,001 | The record passed. One etcd member never healed (finding 1) |
| dcdb260 | Machines, 183 power losses of a machine, drawn at random, in 200 s | 1,631,770 | Passed |
| dcdb260 | One machine, 30 scenarios | Not summed | 27 passed; one failed for each finding |
| **7310ec4** | Machines, the faults listed below | 1,372,462 | Passed, and both clusters ended healthy |
| **7310ec4** | One machine, 30 scenarios | 3,655,356 | 28 passed; findings 1 and 2 failed theirs |
| **1c94956** | One machine, 31 scenarios | 4,399,238 | All passed |

Findings 1 and 3 depend on timing. That they did not show in every run on 7310ec4 was luck, so each has a scenario that forces it.

| Found | Shown by | Mended in |
|---|---|---|
| 1. All etcd members reboot, and one has a disk from before it last rejoined. It exited at every start, for ever, though the others had a quorum | `former_seat` | d9dadc0 |
| 2. `status` showed no DRAINING for most of a second after `pool drain`. A script that took the command's advice stopped a node that had handed over nothing | `replaced_pool` | 40f908c |
| 3. A whole-page write waited 89 s behind a write of part of that page, which was waiting for the pool, and was then refused with room in reach | `broken_link` by chance; `queued_write` | 1c94956: it still waits, which is now stated |

`queued_write` fails on 7310ec4. Two weaknesses remain. For a moment after a drain began, hosts were shown as POOL_UNREACHABLE; we did not look
again after the remedy. And `broken_link` can still fail by chance: it ends its cut only when every page is written, so a write that rightly waits for the cut
to end would hold it up. We also read 23db022, which makes the audit wait for a silent host's figures; it is as strict as before.

## What is promised

Scenarios are those of `tests/audit/run.py`. "Machines" is the run described below.

| Promise | On one machine | Machines |
|---|---|---|
| A sync precedes each acknowledgement | It cannot be seen | Yes |
| An acknowledged page outlives kills, pauses, cuts and reboots, alone or all at once | `crashes`, `pauses`, `partitions`, `reboots`, `storm` | Yes, without pauses |
| A read gives the last acknowledged contents, during moves too; unwritten and freed pages are zeros | Every history | Yes |
| A refused one-page write changes nothing; other failed or unanswered ones save whole pages or none | Every history | Yes |
| Pool pages have two copies, restored also while their host is down | `pool_disks`, `repair_without_owner` | With the host up |
| After a host's disk is lost or old, once or again, pool pages return and the rest are EIO | `host_disks`, `host_and_pool_disks` | Yes |
| With every copy gone a page is EIO, never old or zeros | `many_disks`, `everything_goes_back` | Local pages |
| Corruption is detected, and a pool page is mended | `corrupt_pool`, `corrupt_host` | No |
| Without the pool, writes stay local and are then refused after 10 s, and reads wait | `pool_unreachable`, `partitions` | Yes |
| Nothing is refused while quota and reachable room remain | Every history; `broken_link`, `fully_admitted`, `queued_write` (new) | Outside cuts |
| No VM beyond its quota; an overwrite at it succeeds; no grant beyond capacity | `quota`, `exhausted_pool`; every status | Yes |
| A changed quota holds, also after a lost disk; a refused one changes nothing | `changed_quota` (new) | No |
| Guests and plain restarts need no etcd; the runbook's ways out work | `without_etcd`, `etcd_lost`, `everything_goes_back` | Guests only |
| The cluster heals by itself unless most etcd members lose their disks | Every scenario; `former_seat` (new) | Yes |
| A second daemon gives way; one on a copy of the disk fences the first; a start without the disk does no harm at first | `twins`, `copied_disk` (new), `unmounted_disk` | No |
| Pool nodes can be added and drained, and `status` says when a drain is done | `drain`, `replaced_pool` (new) | No |
| A removed VM's room returns, and its name's next bearer sees none of it | `reused_name` | No |
| The status adds up, and is unhealthy while a node is down; URIs outlast restarts | Every scenario | Yes |
| No plaintext on any disk; only mutual TLS; private sockets | Every scenario; `strangers` | Plaintext only |

**Not checked at all:** memory guests and `tierswap run`, since every client here used a swap disk; every figure for time, stall, wear,
memory and scale; upgrades, `host add` and the packaged units; a host reaching only its own segments; what the metrics reveal; slow disks,
lossy networks, and a power loss that tears a 4 KiB block. Pool nodes held at most 96 MiB and hosts 8 MiB, so nothing here says anything of large disks.

## The run on separate machines

Nine virtual machines: two hosts, four pool nodes, three etcd members, set up by `tierswap init`. A power loss ended every program,
dropped unsynced writes, and was followed by an empty runtime folder. As a control, each machine kept an unsynced overwrite pending, and it was gone every time.

Two clusters shared the machines and their faults. In the first every quota was backed, and each host had an idle VM in the pool, a
busy one of twice its NVM, which a scan also kept reading as its pages moved, and one held at its quota. The second was overbooked eight
times and filled until it refused. After every reboot of a host, each VM was read whole before its load resumed.

In four minutes, in this order:

1. Power loss of both hosts; one pool node; all pool nodes; all members; all nine machines, twice.
2. Partitions: a host from the pool for 13 s; the pool from a host, one way; a pool node from all, one way; two halves for 14 s, with both hosts losing power meanwhile.
3. In the first cluster, each with a power loss: an empty disk and an old one for a pool node, and for a member. Then power loss of all nine.
4. An empty disk for one host and an old one for the other. Then all nine at once, with both hosts' disks harmed again, a pool node's empty and a member's old.
5. Every page read, and read again with a pool node off.

The clients and the judge were those of `tests/audit`, and an unanswered write could count only until its machine was back. The few lines
that started them and ordered the faults depend on the machines' provider, and are not kept.
