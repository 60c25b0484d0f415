# 2755. Reads collapse on saturated links

**Fixed.** No page was wrong or lost.

## What happened

In one of three like runs of 400 hosts on separate machines ([2753](../2753-four-hundred-hosts-on-eight-nodes.md)), reads began to slow down when repair started, 10 s after a node was lost. Ten seconds later under a fifth of the load was done in time, and reads took up to 5.1 s.
That lasted for the remaining 25 s, although most of the repair ended and the lost node started again.

| | A run that succeeded | This one |
|---|---|---|
| Reads sent a second, for 500 wanted, over the whole run | 510 | 794 |
| Reads open on a host | 23 | 484 |
| The nodes' tunnels | 93 to 96% busy | 90 to 97% |
| Bytes that a node received | 151 to 160 MB/s | 88 to 118 MB/s |

Two nodes lost 10 to 26% of their time to the hypervisor just before, which may have begun it. But it went on after that had passed.

## The cause

A read should add no load when nodes are slow ([458](../458-reads-from-an-overloaded-pool.md)), but that rule held back only while two holders were awaited. After a loss, a quarter of the segments have one. There were two faults, and on those links a request costs as much whether or not it finds a page.

| Fault | Now | Requests that found no copy, before and after (simulation) |
|---|---|---|
| A read that its only holder had not answered within the hedge delay went to every node with half of that holder's backlog | It stays with a holder that has answered another read in the last 0.5 s | 1,386 and none, in 2,000 reads beside one slow survivor |
| Each of those nodes was asked again every 100 ms, whatever its backlog. A holder that was silent for a moment was enough | A node that has denied having a copy rests for a second, while a holder has yet to answer | 103 and none, in 0.4 s for five reads whose holders paused |

The tests are `OverloadedReads.AskOnlyTheHolderThatIsLeftAfterALoss` and `AreNotRepeatedToOtherNodesWhileTheirHoldersPause`. The cost is that a copy which repair has just made, and which the host has not listed yet, is found up to a second later if the last known holder stops too.

## Wrong turns

The first test gave each simulated node a link of 3,000 bytes a second, so that it took 100 requests, and the first rule changed nothing there. Grants and catalogs used a third of those links, and repair all of them. A count of the replies by second did show the second fault, which had not been suspected: denials came in bursts whenever a catalog kept a holder silent.
So the tests count denials, and do not reproduce the collapse itself. In [six runs on separate machines](../2993-four-hundred-hosts-and-a-thousand.md), hosts then sent 499 to 512 reads for 500 that were wanted. Reads still took seconds in one of them, [for another reason](2997-reads-queue-inside-the-nodes.md).
