# Partners are beliefs in memory, checked by stamps

## The problem

Nodes must restore a lost copy without the owner, remove the third copy when a node returns, and never race each other down to one.

## Options (on paper; only the last was built)

**The partner's id on disk with each segment.** Our first plan. Every repair and trim must then update two or three disks that
can each be rolled back, and a node whose record names a partner that has since trimmed believes in a copy that is not there.

**Placement by hash of the name.** Nothing to remember, but hosts could not steer around a full or slow node, and every change of membership moves data.

**Beliefs in memory. Chosen.** A node notes the *stamp* under which its partner held a segment. A stamp changes when its node restarts or gives up a
live copy, so one comparison for each peer, twice a second, says whether any belief may be wrong. One question to all nodes then settles a segment: who
holds it, and can anyone prove it dead? A restart, a wipe, a rollback, a trim and a drain all take this one path.

The price is a survey after each restart, of every segment that the node shares. Until it ends they count as single copies.

## Trimming

A copy goes only if two others outrank it, and ranks never change, so the highest copy that is ever trimmed saw two that stay. No lock
or agreement is needed. The owner's two copies rank highest, because those are the ones it knows where to read.

A draining node breaks this, since it leaves whatever its rank. We first thought it enough for it to say "leaving" in its answers. But a node may
trim on an answer from just before, while the leaver counts on that same node. So answers hold for one second, and a leaver waits two before it starts.

## How long to wait for a silent node

10 s. A restart or a short partition then copies nothing, and a wipe does not wait at all: the node comes back with a new stamp.

## Wrong guesses

We thought that a reserve of 1/32 would leave room for repair. The simulator showed otherwise. In a nearly full pool, a wiped node
filled up with new data as well as repairs, and 48 KiB stayed single for good. Now a node that lost data keeps back
as much as its peers have single. After several losses at once an overbooked pool can still fill first (1 seed in 600); repair then waits for room.

Two more showed among 11 of 1,500 seeds that never healed:

- We refused to copy a segment with a bad block, so its good pages stayed single too, for good (4 seeds). Now the block travels as a hole that keeps its checksum.
- We took "room in the pool" for "room for the repair". In one seed 1.6 MB was free, all of it on the node that held the single copies; in four, a drain was stuck likewise. Now a full node that is
  asked for a copy moves something else out. Our first try failed its test: both holders of a segment picked it to move, and then it needed room on two nodes. They now split by the name's parity.
