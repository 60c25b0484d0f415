# B3: Writes are refused when links between pool nodes fail

## How it showed

An outside review cut the pool nodes off from each other, while the host reached them all. Overwrites of pool pages and new pages were refused beside free room. One cut link did the same once only its two ends had room.

## Cause

The second copy of a segment or a catalog travels only from node to node.

## Fix

Open. No fix has been tried. The host should send both copies itself when the first node cannot reach the second.
For a segment, each node must then learn who its partner is, or repair will make a third copy. A catalog is harder: the two nodes check each other's terms as they relay it, and a recovery's proof rests on that ([131](131-catalogs-are-repaired-too.md)).

## Test

`SplitPool.AnOverwriteOfAPoolPageIsNotRefused` is expected to fail.

## Cost

None so far.

## What failed

Nothing.

## Attack

Not attacked yet.
