# 485 An outside check of the promises, after the work on speed

A review that wrote none of the code recorded what clients got while nodes failed, and attacked each change since [the last check](439-an-outside-check-of-the-promises.md). [The list](../tests/campaign/promises.md) grew to 119 rows.
All ran as processes on one machine, at a load of 50 to 200, unless it says otherwise.

## What broke

The first three came from reading the code and then scripting the suspicion. No random run met them.

| Promise | Story | Outcome |
|---|---|---|
| P110, at 7ef03b83 | A memory guest changes pool pages without the pool. Its host then starts as 0.1.0, on an empty disk or one from before the upgrade. The guest read 293 and 283 **stale pages** | Mended in 2d75a872: 0.1.0 refuses the guest's claim. Both stories then stopped the guest |
| P114, at 2d75a872 | A preloaded library collapsed each range just before its punch, as khugepaged could. All six guests ended within 20 s, and one **read zeros.** No pin was needed | Mended in c687852f: a pipe holds a page meanwhile. It held when the library also collapsed before and after that page was taken |
| P1 and P37, at 2d75a872 | A kill, one bad bit in the unsealed commit, and a deleted rollback marker, under a memory guest. All its 2,000 and more intact pages were freed; 0.1.0 kept them | Since 9f0d2dce a daemon seals before it erases its own marker, which was only read. A deletion by hand is a known bug |
| P24, in mixed clusters | etcd begins an era while a node still runs 0.1.0. The roll call does not end, and a rebooted host wants an order | No wrong page. It is a known bug. An upgrade in the documented order, by reboots, needed no order |
| P28, at 7026de7a | In seed 485405 a host lost its disk, and 149 pages of a VM with it, where `status` had shown 148 as local | **Not explained.** All were errors, and none was wrong |

In that last run the host was taking pages back, as in [896](bugs/896-a-count-of-pool-pages-goes-out-of-date.md). Our guess is a catalog that was made after the count, and that the dead daemon's socket delivered when the 177 ms cut ended.
But in 48 more cuts with that plan the count never fell, and 35 more lost disks cost no page too many.

## The record

| Commit | Runs | Passed | Swap-disk requests | Pages that guests checked |
|---|---|---|---|---|
| 7ef03b83, 2d75a872 | Fresh seeds, six with all faults allowed | 14 of 14 | 3.2 million | 4.3 million |
| c687852f, 4bcb0159 | Full pools, with 20 ms added to each write | 4 of 6; see below | 0.4 million | 0.8 million |
| c687852f | Hosts, pool nodes and guests start as 0.1.0, beside a new etcd | 0 of 3, by P24 alone. A fourth was ended unfinished after 18 minutes | | |
| 7d05d17a | All start as 0.1.0, and etcd is not restored | 4 of 4 | 1.5 million, with the row above | 2.1 million |
| 2d75a872 | The audit, until its time ran out | 4 of 5 | 0.15 million | 1.2 million |
| 2d75a872, 7d05d17a | The simulator, 400 of its seeds mixed | 1,000 of 1,000 | | |
| 7026de7a | The 20 scenes, and 12 fresh seeds | 20 and 11 | 3.0 million | 3.6 million |
| 2d75a872, 7026de7a | `overload-faults` with six hosts and one pool core, once for each kind of guest | Nothing wrong, lost or refused | | |

The revert 71688c79 came after the last run.

- Two seeds failed because the review overwrote the preloaded library beneath their guests, which all crashed in that second. They were played again, and passed.
- `lost_memory` timed out as in the last check. Its idle guest's local pages fell from 494 to one, ever more slowly.
- An earlier failure of `without-a-third-record` was the scene's. The host's local bytes did not change across the seven overwrites that it took, so those pages were local. The scene now finds pool pages first.

## Attacks that found nothing

| Change | Attack | Outcome |
|---|---|---|
| Huge pages | Guests that hammer, pin and free, one of them of 0.1.0, through 66 kills and pauses | Every page was right |
| | Real khugepaged on an emulated Linux 6.12, with `shmem_enabled=advise`, after the fix | The same |
| One sync | A kill just after an acknowledgement, and damage to the data or both frames. With and without a pool, the marker, or either witness | EIO for the damaged page, or a refusal to start |
| Late reports of dead pages | A lost disk, and then the same guest, one from under 0.1.0, a new guest or an NBD client | Stopped, stopped, zeros, refused |
| | A lower quota without the pool | Refused |
| Overlapping faults | Twelve threads on the same pages, with signals, frees, kills and pauses, on direct and on slow NVM | Every page was right |
| An abandoned backup | It is restored beneath a running host, once ahead of its disk and once behind | The host waits, and serves its page once the latest is back |
| Clones | A start with another boot id, killed after 8 s | It served after 42 s, and later restarts did not wait |

The pool's threads, refills, permits and direct I/O were read, and run only as part of the above.

## Each promise

| Verdict | Rows |
|---|---|
| Broken, and mended | P110 and P114, and with them P6 and P53 |
| Broken as above, and open | P1 and P37 outside the fault model; P24; P28 |
| Not checked | P42, P64, P65, P67, P74, P84 to P88, P98, P101 to P103, P106, P107, P113 and P119 |
| Held, as far as the list says that its checks reach | All others. P118 ran at a sixth of its size, and may not have overloaded the pool |
