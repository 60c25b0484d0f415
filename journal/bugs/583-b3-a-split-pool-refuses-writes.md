# B3: Writes are refused when links between pool nodes fail

Found by the outside review.

## How it showed

An outside review cut the pool nodes off from each other, while the host reached them all. Overwrites of pool pages and new pages were refused beside free room. One cut link did the same once only its two ends had room.

## Cause

The second copy of a segment or a catalog travelled only from node to node. And after 10 s each end of a cut link took the other for lost, and filled the third node with needless copies.

## Fix

**The host carries the put.** Once a node has failed to reach its partner for a second, the host asks both for their run, incarnation and term. If either still does not reach the other, it sends the put to the first node and then to the second, each time with what the other has said.
It counts only if both are still the same processes. The hand-over's proof ([131](../131-catalogs-are-repaired-too.md)) needs three things of a pair, and all remain:

- The first node appends before the second can.
- Each node checks the other's term against its bar, with no wait before it appends. A term that was heard a moment ago is a lower bound. So a catalog is either copied by the hand-over or refused.
- A node shares no catalog with a process that has been replaced. If it hears of the successor only after appending, the successor gets that catalog as it catches up.

For a catalog, a node must have heard the other's very incarnation, and a host's word is not enough. So a node that is cut off signs its incarnation, and the host carries that too.
The other records it as it would a message from that process that has arrived late. Nodes that reboot while they are cut off can therefore still pair.

**A third node vouches for the partner.** A node that misses a peer asks in its heartbeats whom the others reach. A partner that another node reaches is asked about its copies through that node, and is not replaced while it has them.
Such an answer never deletes a copy, and `status` still counts those segments as single. Catalogs are handed over as before.

**A host vouches for the partner too.** If no node of one group reaches any of the other, only a host can tell them that the others live. A node names the peers that it misses in each credit, and the host answers once a second with the inventory versions of those that it reaches.
For four seconds, the node then makes no copy of that host's segments whose partner still has that version, and keeps no room for one. So a host that lies harms only itself. After a carried refill, the host also tells the first node that the second has it.

**Open in part.** Nobody vouches for the segments of a host that is down, or reaches only one group. To the nodes, that looks like the loss of the other group, so they copy those segments, and that comes before new data.
They also copy once a node has restarted or raised its version during the split, and keep room for up to 10 s until an idle host has noticed it. To try: let a host carry replica queries.

## Test

`CutLinks.AnOverwriteOfAPoolPageIsNotRefused` failed without the fix. The rest of `CutLinks.*` and `CutLinksInAFullPool.*` have a lost disk and a full pool, and `Relaying.*` has the checks and the vouching.
`CarriedPuts.NodesThatRebootWhileTheyAreCutOffTakeThem` failed without the signed incarnations, and `TwoHalves.MakeNoCopiesWhileTheHostReachesBoth` without the host's word.
`RelayingInTwoHalves.APoolThatIsTwoThirdsFullTakesNewData`, whose host does not vouch, is expected to fail. The review's `one_link_refuses.py` and `split_pool_refuses.py` now pass.

## Cost

A carried put takes three round trips one after another, and the host sends its data twice. While a peer is silent, each heartbeat grows by about 20 bytes for each node. Requests and replies have new fields.
While a link is cut, a host asks each node for its grant every second, and a carried refill takes one more round trip. A partner that dies during a split is replaced up to 4 s after its host has missed it.

## What failed

Nothing. A relay of all calls through a third node was not built: one pool node's key could then speak for the others.

Three small changes for the open part were rejected on paper, and none was built:

- New data could come before the copies, or the copies could stop at some share of the room. But a group without a host's word sees exactly what it would see if the other group had been lost. After such a loss, confirmed pages would then keep a single copy.
- A host could vouch for the segments of a host that is down. But one host's key could then keep another's pages from being repaired, which `RelayingInTwoHalves.AHostsWordSparesOnlyItsOwnSegments` forbids.
- A host could vouch for a node that has restarted. But that node may have lost copies, and only a replica query shows which.

So a fix needs fresh answers that the far node signs and a host carries. That is a new exchange in the protocol, and it cannot help if no host reaches both groups.

## Attack

No stale or lost page was found. These were run, and held:

- As the host sends each request of a carried put, either node restarts, reboots, goes back by a moment or loses its disk, and then the host loses its own. That was 576 rounds, and `CarriedPuts.NoFaultBetweenTheirStepsCostsAPage` keeps 32.
- A carried catalog gets its [third record](617-n617-a-moment-old-disk-beside-an-empty-one.md), from etcd or from a third node: `ThirdRecord.ACatalogThatTheHostCarriesGetsOneToo`.
- A drain beside a cut link: `Relaying.ANodeDrainsBesideAPartnerThatItDoesNotReach`.
- The campaign's scenes `one-link-in-the-pool` and `no-link-in-the-pool`, with real processes.

Only read: a bar, a new term or a replaced daemon between the steps; a refill that reaches one node; and a third node that vouches falsely, which gains nothing over claiming to hold the copy itself.

Vouching kept room from being held for a partner that then died. That is mended as [N862](862-n862-no-room-is-kept-for-a-partner-that-was-vouched-for.md).

With the signed incarnations and the host's word, both scenes were run again, and six runs of the campaign with a full pool of four, whose faults included splits, cuts and lost disks. All held.
Only read: a host does not vouch for a node whose disk has failed, or for a version from before a restart once it has that node's next credit, and its word deletes no copy.
