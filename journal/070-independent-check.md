# An independent check

The authors' tests share the authors' blind spots. So the promises were listed, and `tests/audit` written, from the
requirements, the documents and `--help` alone, by someone who had not read the source. All results are from processes on one busy machine.

    tests/audit/run.py                                      # every scenario; `make test` plays only `short`
    tests/audit/record.py --seconds 120 --fill --sweep --out h.jsonl --cluster DIR URI...
    tests/audit/check.py --faults faults.json h.jsonl...    # these two also work apart, on any machines

## How it judges

Every sector written names its write and its place. For each page the checker searches for one order, true to real time, that explains
all answers. A register for each sector would have been simpler, but passes a torn page. A write without an answer may count only until
the daemon hung up. No fault excuses old contents or zeros. EIO needs a harmed disk of that host, or two in the pool, since the page was last replaced.

`tests/audit_test.py` shows that doctored histories are caught. Once, by hand, we also did what `docs/promises.md` does not promise (a reboot and a
rollback with etcd down), and the checker named 384 stale pages. Cuts are made by nftables in a network namespace; without root they are skipped.

## What is promised

| Promise | Checked by |
|---|---|
| An acknowledged page outlives kills, pauses, cuts and reboots, alone or all at once | `crashes`, `pauses`, `partitions`, `reboots`, `storm` |
| A read gives the last acknowledged contents, during moves too; unwritten and freed pages are zeros | Every history |
| A refused one-page write changes nothing; other failed or unanswered ones save whole pages or none | Every history |
| Pool pages have two copies, restored also while their host is down | Every scenario ends by reading all with a node down; `pool_disks`, `repair_without_owner` |
| After a host's disk is lost or old, once or again, pool pages return and the rest are EIO | `host_disks`, `host_and_pool_disks` |
| With every copy gone a page is EIO, never old or zeros | `many_disks`, `everything_goes_back` |
| Corruption is detected, and a pool page is mended | `corrupt_pool`, `corrupt_host` |
| Without the pool, writes stay local and are then refused after 10 s, and reads wait | `pool_unreachable`, `partitions` |
| Nothing is refused while quota and reachable room remain | Every history; `broken_link`, `fully_admitted`, `exhausted_pool` |
| No VM beyond its quota; an overwrite at it succeeds; no grant beyond capacity | `quota`; every sample of the status |
| Guests and plain restarts need no etcd; members rejoin; the runbook's ways out work | `without_etcd`, `etcd_lost`, `everything_goes_back` |
| A second daemon gives way, even to a paused one; a start without the disk does no harm until it can recover | `twins`, `unmounted_disk` |
| A drain loses nothing; a removed VM's room returns, and its name's next bearer sees none of it | `drain`, `reused_name` |
| The status adds up, matches what can be read, and is unhealthy while a node is down; URIs outlast restarts | Every scenario |
| No plaintext on any disk; only mutual TLS; private sockets | Every scenario; `strangers` |
| A sync precedes each acknowledgement | **Not checked:** a kill keeps unsynced writes. It needs real power loss |
| Every figure for time, stall, wear and memory | **Not checked** |
| Paged RAM, `vm set`, `pool add`, upgrades, a twin on a copied disk, a host reaching only its own segments | **Not checked** |

## Results

The whole audit ran four times, and no run read a wrong or stale page. The last, on 27c8a9e and so after the remedies below, passed all 26 scenarios
in about six minutes: 3,907,462 requests, 4,056 samples of the status and 720 faults (one for each node struck, the first restart included).

| Found | Since |
|---|---|
| A host started once on an empty folder, with the pool away, gave up all 512 local pages when its real disk came back | Mended (6ff0838). With the pool in reach it still does, which is now stated |
| A daemon whose file was deleted went on acknowledging writes into it | It stops (59ac8bf) |
| Overbooking multiplied the index's limit too: a write was refused with the pool 17% used | Mended (e83d1d1); not tried again |
| Not stated: old disks on most etcd members need an operator; a lost page is new to its quota, and must be written whole; the scrub rests for a minute | Stated (d555b3d, dba026c) |

Our own mistakes failed eight scenarios in the first two runs, and each was replaced. Three expected a VM in a status that had timed out. One expected etcd to heal
from three old disks. One called a living daemon down. One had a VM too small to reach the pool. One corrupted a second pool node before the
first had been scrubbed, and so really destroyed a page. And the TLS probe named no protocol, so it would have been turned away with any
certificate; only its control, with a good one, showed that.

## Tests that were changed after they failed

Read afterwards, with the source. For the simulator's excuses we removed each and ran seeds 1 to 3,000 on 55f9e8d.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| 1ee700e, a halt after a swapped disk | In part: it was a symptom of the first finding above | No: it excused any halt, for ever. All 9 seeds that needed it had one message. Narrowed (161ea77) |
| 1ee700e, tiny extents | Yes | It must be looser at that size. On processes, the first refusal came with the pool over 80% used |
| 03a058c and f9a4068, room in a full pool | Yes | No: one full node excused any ailment. In all 16 uses every staying node was at least 88% full. Narrowed (161ea77) |
| 03a058c, stranded room and damaged segments | No: both hid faults of the system | Those were mended, and the excuses removed (cc83d06, d43a5d8) |
| 03a058c, no new VM during a drain | Yes: admission cannot foresee a drain | That overlap is now untested |
| 04f2b1f, reservations after two lost pool disks | No, but the limit is stated | Narrow; none of the 3,000 seeds needed it |
| 20ddf7f and 2cc6771, a bad sector and the quota | Yes | No: one sector excused refusals without end. Narrowed (161ea77) |
| 41936fd, local NVM's capacity | Yes: it compared with a moving reserve | No: the check could not fail. Replaced (7ae0f29) |
| eed76ac, the last etcd member | It expected more than etcd gives, which the runbook now says | It no longer asks for the very last write, but does for the last VM |
| f1981b6, sampling of the status | Not a verdict | Limits are sampled a fifth as often in runs without faults, and as often as before in those with |
| de3eb4c, which fault a wait is put down to | Yes | Yes: the wait goes to the next fault, and stall is unchanged |
| 67fdeda, an idle VM's last pages; cdda20d, a shared file | Yes; neither is a fault test | The first now allows a tenth to stay |
