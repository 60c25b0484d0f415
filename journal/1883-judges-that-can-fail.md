# Judges that can fail

The audit and the campaign passed release 0.2.0, in which independent testers (models) then found about a hundred bugs. A review showed why. The judges passed doctored histories, such as a thousand pages that vanish after one bad block. And the faults behind those bugs were never drawn.

## What a fault excuses

Each row has a test in `tests/audit/excuses_test.py` or `tests/campaign/excuses_test.py`, which pairs a right history with a doctored one.

| Excuse | It was | It is |
|---|---|---|
| A misread | Any node's | The host's own, or two pool nodes' at once |
| Damage | Any number of pages | Those that the bytes can hold, in that tier. Each separate failed range counts as one |
| A lost host disk | Any error until the page is written | Until it is written or read |
| Absent pool nodes | Any two during the request | Two at the same moment; for a refusal, all through its timeout |
| A dead witness | For ever | Until the host has had etcd for 15 s, if there is a spare node |
| A slow pool node | Any wait | What a dead one excuses |
| A quota | Any VM that is larger than it | The client's own writes can have reached it |
| A restored etcd | Whenever `status` said so | Also, an era was injected, and no roll call was possible since |
| An order | Given when asked for | Given if the faults call for it |
| A host that is starting | For 150 s | For 20 s, and a lease more in a new boot, in which it must not serve sooner |

Two narrower excuses still rest on `status`, since no client can see them: which tier has how many pages, and how full the pool is.
Three of the review's histories still pass. The audit does not check that a write was recorded, which the campaign does. And both judges allow a new page's write to be refused without a third record, or to wait beside two dead nodes, since they cannot tell that local NVM had room.

## The new faults, on release 0.2.0

| Fault | Result |
|---|---|
| `late-write` | 473 reads failed although no copy was destroyed, and a paged guest hung (X6) |
| `refused-reload` | The serving daemon was killed, in both of two runs (X7, and the taken port) |
| `misreads` | Starts refused their disks as damaged |
| `damaged-member` | The member ended at its start, 14 times |
| A cut, with the new check of the lease | Connected clients were answered without one (X23) |
| `troubled-recovery` | **Nothing** in five runs, although three aimed at X15 |
| `stalled-drive` | Not shown: it was on offer in only one run |

## The runs on 0.3.0

The machine's load was 100 to 300, on 32 cores. No run lost a page or gave a stale one.

All 115 scenarios of the audit were played on df3d5f5a. 109 passed, and `uneven_hosts` showed N942. The other five failed because of changes since 0.2.0:

| Scenario | Cause |
|---|---|
| `everything_goes_back` | A member that joins begins a needless era, and an order lapses (N1880) |
| `recovery_through_damage` | [N1881](bugs/1881-n1881-misread-record-logs-need-an-order.md) |
| `corrupt_host` | Wrong bytes are now tried for 2 s, and the sweep waited for each batch of 32 reads |
| `old_pool_disk_after_reboot`, `newest_catalog_is_away` | etcd's disks were copied one after another, and the members now notice such a restore |

The last four passed once their scenarios were mended.

Of the campaign's 24 scenes, one failed: a read was given up after 2 ms (N1884). About 30 fresh seeds were played, on three builds. Three of them failed by mistakes in the new faults.

**Seed 884005 failed, and that is open.** etcd went back unannounced after one witness had drained, and a second lost its disk. The rebooted host waited for `trust-disk`, as rule 13 of the ledger demands. The campaign's operator has never known that wait.
It failed in the same way on 86098a6b, with no wrong page: since the backup, pool/1 had been retired and wiped, and pool/3 had lost its disk. We tried letting the operator give the order after those faults. An independent reviewer (a model) called that a wider check, since it allowed the wait without demanding it, and the campaign cannot tell which nodes rule 13 counts as lost. So the check stays as it was, and a seed that draws these faults fails it.

30 scenarios of recovery and of the pool passed again on a later build, with the first of the fixes to the ledger and the pool.

## Wrong guesses

- `damaged-member` first killed its member. A killed member copies a peer's disk anyway, so 21 damaged disks did 0.2.0 no harm.
- A count of pool pages could not notice a loss in a VM that had freed most of its pages, since the free ones passed for local.
- `many_disks` timed out, and the new retries of pool reads were blamed. It was [K81](bugs/1381-k81-the-audit-starves-on-busy-cores.md).
