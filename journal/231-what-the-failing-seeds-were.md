# 231 What the failing seeds were

**Problem.** [224](224-the-audit-and-fresh-seeds.md) left three kinds of failure unexplained, at about one seed in 3,000: refusals while room remained, segments with one copy, and a host that never started.

Ordinary seeds found them too slowly: 4 in our first 30,000. So we also ran builds that drew only the plans and faults that the failures had in common: two hosts that overbook, pools of two or three nodes, pages that do not compress, drains, and old disks beside bad blocks.
We explained each failing seed from a log of every grant, put and compaction. None returned a wrong page. Two reported a page as lost that should not have been, each after harm to two pool disks. A seed that passes after a change proves nothing, since every change shifts it. So each fault that we mended has a scripted test, which fails without its fix.

Our suspect had been the reservations that a node presumes after it loses its disk. They were the cause of no failure.

## Faults of the system

| What was seen | Cause | Fix, and its test |
|---|---|---|
| A host was refused while another kept 650 KB of garbage, and believed that a third of the pool was free | A host asked a node for its room only if it had segments there. It had last heard from a new node while that was empty, and repair had filled it since | It asks every node once it uses the pool at all. da1a817, `AnIdleHostGivesUpItsGarbageOnceRepairHasFilledAnEmptyNode` |
| A node that came back empty could not take its last segments, although 14 to 24% of the pool was garbage | The refiller and the compactor both prefer the emptiest segments. A refill put new pages into a source while it was being compacted, so the source was never freed. Seven compactions in a row spent the nodes' reserves, after which neither a compaction nor a repair fitted | Sources are not refilled. 78f4384, `CompactionsBesideRefillsLeaveRoomToRepairALostDisk`. In that script, 10 of 30 seeds failed before and none after |
| A host was refused in a pool that was 95% empty | Another host had asked for a large reservation during a cut, given up that connection, and lowered the reservation on a new one. TCP then delivered the old request. It stood until the next renewal, 10 s later. A late request could as well have lowered a reservation | Grant requests are numbered. d3ed33d, `ARequestThatArrivesLateDoesNotUndoALaterOne` |
| A segment kept one copy among two or three nodes. Or, after two old disks, a host was refused beside 26 to 59% garbage | A copy had missed a refill, and every later one was damaged or gone | See below. 9152e94, `outdated_copy_test.cc` |
| **A page was lost** that had had two good copies after its first was damaged | One copy had a bad block that no scrub had found yet. Repair dropped a good third copy as surplus, and the other good copy's node was then retired | The two other nodes read and mend their copies before a third is dropped. a44dc39, `AThirdCopyGoesOnlyOnceTheOtherTwoHaveBeenReadAndMended` |
| **A read failed** although a good copy survived | The read had heard six times that a node had no copy. Repair then gave that node the only one that outlasted two lost disks, and its first read error was added to the old misses. So the page got none of the 2 s that a failing read is given | A node's count starts again when it has a copy. b4a75b4, `ANodesEarlierMissesDoNotCountAgainstACopyThatItGetsLater` |
| Overwrites of pool pages were refused 10 s after a node had died | A later part of a catalog has the longest timeout, and a machine that loses power resets no connection | The part is given up when either node stops answering pings. 029bac8, `ANodeThatDiesBetweenTwoPartsDelaysNoOverwriteForLong` |

A drain or a rebalancing still drops its copy without having the partner's read. It has just verified and copied its own, so it leaves as many good copies as it found.

## A copy that has missed a refill

Repair replaces such an *outdated* copy with a later one, but only with an intact one. If the later copy has a bad block, each of the two may have a record that the other lacks, and a node holds only one copy of a segment.
If the later copies are gone altogether, the refilled pages are lost but still live. The segment could then be neither compacted nor refilled, so its garbage stayed until the guests had overwritten those pages, for which they needed room.

| Option | Trouble |
|---|---|
| Accept it as a limit, and have the simulated operator add nodes (on paper) | It takes only a bad block and one old disk, and breaks the promise of two copies. It does nothing for the garbage |
| Let a node keep two copies of a segment under different names (on paper) | Reads, drops, reconciliation and the proof that a segment is dead would all have to know the second name |
| Let the nodes merge the two copies, slot by slot (on paper) | They would have to parse segments, and would write over bytes that may only have been misread. It fails when the summary is in the bad block |
| Let the host mark the missing pages as lost (on paper) | It needs a search of every page table, and a wrong guess would be final. [146](146-damaged-records-stay.md) removed the last such place |
| **The host moves the live records of the outdated copy to a new segment, and has the nodes drop that generation. Chosen** | It needs the host, and room for one segment. Until then `status` counts the segment as having one copy |

The drop names a generation, and each node keeps a later copy. So the host need not know what the other nodes hold, and no answer that it missed can cost a page. It waits for the same three things as a refill does.
A node names its outdated copies in its grant, and the compactor finds the others when no node has the summary that it wants. This replaced the compactor's special case for segments whose lost pages have all died.

Two cases remain, which no seed has met. An outdated copy stays if a power loss left it in the middle of a refill, since the host cannot tell its masked slots from damaged ones. And two copies of one generation that are damaged differently still need four nodes.

## Faults of the simulator

An independent review accepted each of these changes. Its verdict is in the commit's message.

| What was seen | Why the system was right | Commit |
|---|---|---|
| A host never started | It had lost all three superblocks, and other sectors failed for 21 s. It said to try again until they read right, and then that the disk was damaged. The simulated operator had stopped listening after 20 s | 4bd2391 |
| A host was refused within its reservation after a drain | A node had joined, a host that overbooks had filled the larger pool, and the simulated operator then drained a node without the check that `pool drain` makes. That is a drain with `--force` | 710f7f6 |
| The same, after all three pool disks had gone back twice | The old disks brought back lost pages of a host that overbooks, which had filled their room in the meantime. Only deleting them would have made room | b4606d7 |
| A write was refused in a pool with room | The pool had been full for 2.9 s of the write's 3 s. Another host's guest then trimmed its whole disk | f31e216 |
| A host was one page over its memory budget | The simulator lowered the entitlement of a stopped guest, and did not tell the daemon | 0714c15 |
| A page was an error for good | A power loss had torn its write, and the record could not be read at the start. It read right for 0.6 s, between two probes, and then its sector failed for good. The host saw the same as if it had been bad throughout | 61a61af |
| A record had one copy, and no node said so | It was a dead record in a third copy that had missed a refill | 8021ee4 |
| No seed reached the wait at the quota | The simulator had never recorded its memory guests' VMs as memory, which began to matter when that wait moved into the VM | 136dbad |

`UnmendableSegments`, a test on real processes, once seemed to lose two good pages. Its first fault had destroyed both their copies, and its first count had read them from the DRAM tier. It now runs without that tier (c81bb1c).

The README had listed the first of these as a blank disk with two bad blocks that does not start. Such a disk is refused on purpose, with the remedy in the message, because a used disk that has lost its superblocks can look the same.

## Is any refusal still excused while there is room?

The simulator has no expected failure. It excuses a refusal within 3 s of a fault, and otherwise only to a host whose quota is not backed, once its pages would fill 85% of the room that is left to it.
That rule charges all of another host's pages to the pool, so it could be too kind. We logged the real state at every excused refusal in 1,000 seeds with hosts that overbook, of which 758 had one.
Live pages and guaranteed reservations never filled less than 85.1% of the pool, counting the nodes' reserves as room. With the other host's free local NVM counted too, the least was 86.5%.

## Still open

At 70aeeba, `tierswap sim --seeds 11000001..11060000 --keep-going` fails 2 seeds of 60,000. A build from just before it failed 1 of 48,000. None of the three is mended, and none returned a wrong page.

| Seed | Cause | What might mend it |
|---|---|---|
| 11028765: a write was refused beside an almost empty pool | The cleaner wants gaps that fit a record of the mean length, 3,936 bytes here. It reopened the same gap of 3,952 bytes 14,000 times, while the waiting record was longer. That counted as progress, so it neither evacuated the extent nor hurried the demoter | `LocalLog::shortage` should ask for at least the waiting record's length. `2e1be71` does that, and the seed then passes, but it has no test yet |
| 11020480: a page was lost with its host's disk | The host was half a second old. All its superblocks and two more blocks became unreadable, and the operator copied the rest to a new device. One block that was not zeros was left, which a blank disk is also allowed. So the host recovered as from an empty disk, where it should have refused | Allow a blank disk no readable block that is not zeros. A new disk with one such block would then be refused. Or, once a disk has its superblocks, write a mark at each place that the test for a blank disk samples |
| A write was refused while third copies took 24% of the pool | A node chose segments to give to an emptier one, and its choice expired between copying them and dropping its own. Third copies are reviewed only once a minute | Keeping a segment chosen after it is copied was not enough: a scripted test still failed when the new node left between the two steps. The holder of the new copy must be told to look again. `a975b0f` has the test and that first attempt |

One more gap is known only from reading the code. During a drain or a repair, a node keeps free the larger of two amounts: the unused reservations, and the room for overdue copies. A host that overbooks could take the difference from their sum, and its second copies would then use another host's reservation.
