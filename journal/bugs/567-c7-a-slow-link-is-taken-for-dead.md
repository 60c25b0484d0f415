# C7: A slow link is taken for a dead one

Found by the outside review.

## How it showed

An outside review limited a host's link to 50 Mbit/s, and those of the pool nodes to 10 Mbit/s. Writes were refused beside an empty pool, and a repair never ended.

## Cause

A ping waited behind a segment. The caller took the node for silent, gave up its calls or its connection, and sent the segment again.

A second cause was found later. A node closes a connection on which it has heard nothing for 30 to 60 s. A caller pinged only after it had heard nothing itself, and so never while replies crawled to it.
The node then closed the connection in the middle of them. In the simulator no new one could be made until the node's queue had drained, so the host counted that node as down. If it was the only one with room, a write was refused.

## Fix

A connection now tells when part of a message has arrived. A caller counts that as an answer to its ping, and a server sends an empty reply for it.
While that goes on, calls between pool nodes do not time out, and neither counts the other as absent. The simulated network tells of progress too, when a sender's bandwidth is limited.

That empty reply names the last request that has arrived whole, so a caller knows which of its calls are still on their way. The time of a *patient* call runs only from its arrival, so a disk that hangs is noticed as before.
A node that itself awaits a peer over a slow link says so in every reply, while its disk works, and its callers wait too. No call waits for more than 15 minutes.

A host's uploads, refills and reads are patient. A catalog is, once its timeout has grown to 5 s; before that it tries other nodes. A read of a segment is not given up while its connection makes progress.
The compactor used to give it up after 3 s and ask again, until the link carried nothing else.

Three more changes are for links of 200 kbit/s and less:

- Part of a TLS record counts as progress. The first record of 16 KiB can take seconds.
- Such a link loses packets, and TCP then falls silent for seconds. So once a request has been on its way for a second, silence is excused for twice as long as it has been, up to 10 s.
- A write's timeout began with any failed attempt, and started again only when one succeeded, which can take minutes. Now it also starts again while a slow link or a slow commit holds up a call to the pool.

While a long reply is arriving, a caller pings whenever it has sent nothing for 10 s, so the node keeps the connection.

A node used to send its copies in windows of 2 MiB, which queued minutes of traffic on such a link. A window now starts with one segment, and grows only while it keeps its pace.

Where the machine's TCP uses BBR, a node's connections use Reno. BBR took the short bursts that a shaped link lets through for its speed, and estimated gigabits on a link of 10 Mbit/s. It overran the link's queue, and then stood still for 200 ms each time.

## Test

`Calling.ALongRequestOnASlowLinkIsNotSilence`, `Calling.NorIsASlowReply` and `RepairingOverASlowLink.ASegmentMayTakeLongerThanAnyTimeout` failed without the fix. `TlsNetworkTest.TellsOfALongMessageBeforeItIsWhole` covers real connections.
`SlowLink.*` failed without the host's part. `Calling.APatientCallsTimeRunsFromItsOwnArrival` and `Calling.ANodeCannotHoldAPatientCallForEver` have the limits.

`slow_link_test.CrawlingLink`, at 50 kbit/s on real TCP, failed without the last of the three changes. `Calling.NorIsAStallInTheMiddleOfOneUnlessItLasts` failed without the second.
With all nodes of a nearly full pool sending 4 KiB/s, 6 of 72 seeds still hung before the windows started small and slow reads counted as progress, and none of 48 after. `FullPoolThatCrawls` and `FullPoolWithACrawlingNode` run 8 seeds of such a pool each.

`Calling.AReplyThatCrawlsForMinutesKeepsItsConnection` fails without the ping during a reply, whatever the seed. With one node of three at 4 KiB/s, a write was refused in 4 of 250 runs without that ping, and all four traces show that cause.
With it none was refused in 600 runs, with one, two or three nodes at 4 KiB/s or one at 2 KiB/s. The ping has not been tried with a reply of that length on real TCP.

The review's `slow_link.py repair` failed in every run under BBR, and passes with Reno. `TlsNetworkTest.DoesNotUseBbr` fails without that change, on a machine whose default is BBR.

## Cost

At most 20 empty replies a second on a connection that carries long requests, and a ping every 10 s on one that carries long replies. A call to a pool node that dies in the middle of a long message is given up as much as 0.75 s later.
So is a refill, on a node whose disk hangs. Replies have two new fields. A node that dies while a request crawls to it is missed on that connection up to 10 s later. A repair takes a few more round trips to reach its pace. While any call to the pool crawls, that host's writes wait instead of being refused, even for a full pool. An operator's choice of BBR is overridden, and Reno is slower on a long path that loses packets.

## What failed

Nothing.

## Attack

Only read: whether signs of progress can keep a node with a failed disk from becoming absent, or a patient call open for ever. They need a long message on that connection, and none is sent to a node that reports a failed disk.
A peer that sends one message slowly enough, on purpose, does count as alive for as long as it likes. Nothing was run.

On real TCP, writes were still refused at 50 and 200 kbit/s, which led to the three changes above. With those and Reno, the scene `crawling-link` held on real processes. Only read: once a crawling write stops moving, a write's timeout runs again. Reno's speed was not measured.

In a nearly full pool with one or all of three nodes at 4 KiB/s, a write was still refused in 2 of 48 seeds. That led to the ping during a reply.
That ping was attacked on real TCP, with one read of 4 MiB over replies of 400 kbit/s, behind a short queue and a long one. The read took five to six minutes with the ping and without it, and every page was right. So no harm showed, but neither did the bug: only the simulator shows it.
A write in such a pool can still wait for minutes, as promise 3 allows. The longest wait in those runs was 547 s. One trace showed why: a compaction needs the slow node's room, and its second attempt sends the same segment over that link again.
Signs of progress take up to half of such a link. That is partly the simulator's doing, which tells of progress also for a message that only waits in the sender's queue.

A node that feigns progress held single writes for 15 minutes in a roomy pool, and for 30 in a full one, although two other nodes were well. Without the feigning it held them for 12 and 40 s.
That is within [what a pool node that lies can do](../688-recovery-in-release-0-1-0.md#not-promised), and was not changed. To try: a further attempt on nodes that no open attempt uses, once one is overdue.
