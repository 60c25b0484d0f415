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
