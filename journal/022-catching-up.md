# Catching up: take every higher catalog, and admit a joint loss on both sides

## The problem

A recovering host hears all pool nodes but one and takes the highest catalog ([002](002-the-catalog.md)). That is right only if a node which lost
data either has its catalogs back, or says that it cannot vouch for them. All of this was argued on paper, and then tested by forcing each case.

## Which catalogs to take back

The first rule was "each catalog ever shared with me". That set of nodes must be stored with each catalog, travel with it, and survive the loss
of either copy. Taking *every* catalog that is higher than one's own needs no such set. It costs a bit for each page in the pool, 0.8 GB at Kestrel's size, against
the 6 TiB of segments that the node lost with them. It also gives an old disk the proof of which segments are dead.

## A hole in the first rule for joint losses

It said: a node stays complete if it heard every other while that one was not itself catching up. Let P and Q, the only holders of a catalog, both be wiped.
Q hears P, admits the loss, and finishes. P then hears a Q that is *not* catching up, and calls itself complete. Only one node is doubtful,
so a host would go ahead with an old catalog.

Now the rule is about pairs. When Q asks P, and P has yet to hear Q, P admits the loss for itself before it answers, and Q does on hearing that.
Neither waits for the other. It is also less gloomy: if P has heard Q already, nothing was lost between them, though P may still be waiting for a third node.

## Two more holes, both in draining

- A leaver that hands a catalog to *one* other node can be missed: a node that is catching up hears the receiver just before, and the leaver never.
  So the leaver puts it on a fresh pair, exactly as an owner would.
- A leaver that admitted a joint loss takes its doubt away with it, and leaves one doubtful node where there were two. So it stays until each owner has written a newer catalog.

## A loss that was none

The simulator (1 seed in 2,000) found a new node that lost power in its first start, and so looked wiped. With one real wipe that made a joint loss, and a
host gave up pages that had two good copies. A node now joins the pool last, and one that never joined has nothing to catch up on.

## What we left out

Copying a catalog when its partner is down. A host must be sure of all nodes but one however many copies exist, so a third copy never changes
what a recovery may conclude. A running host moves to a new pair by itself.
