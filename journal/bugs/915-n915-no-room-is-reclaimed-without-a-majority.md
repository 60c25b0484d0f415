# N915: No pool space is reclaimed without a majority of the pool

Found by an independent tester of the fix for [N914](914-n914-a-replaced-daemon-deletes-pool-pages.md), which caused it.

## How it showed

Two of four pool nodes were down, and etcd was up. A VM of 40 MiB was overwritten again and again. After about 65 MiB both remaining nodes were full of dead records, and writes within the quota were refused until a third node returned. No page was lost. That breaks P16.

## Cause

Since that fix a host deletes or refills a segment only once a majority of the pool has recorded the commit.

## Fix

None. One was built for exactly half of the pool, and undone.

**With fewer than half, no fix keeps every promise.** Take two runs in a pool of five. In one, three nodes are down, and the host pauses for a while. In the other, those three are only cut off, and during the pause a second daemon starts on a copy of the disk and fences them. etcd is then restored.
The first daemon and its two nodes see the same in both. In the first run they must reuse dead space, or refuse a write. In the second, that space has the only copies of pages that the successor serves.
The successor could wait for all nodes but one. But it must start while a minority is down, and it cannot tell that from this cut.

## Test

`outage_test.HalfOfThePool` is expected to fail, with four nodes and with five.
Four scripts of `TwoDaemons`, from `NorDoesItDeleteAnyIfItReachesHalfOfThePool` on, guard against the losses below.

## Cost

None.

## What failed

Any half of the pool shares a node with any majority that a successor has fenced, so half was made enough. That holds only if both daemons count the same members, and if the shared node remembers its fence.
A restored etcd may forget that a running node was retired. So a host that had run on more than one machine had to fence every member after a reboot, if a node was retired that its disk did not know of. A node that was draining, catching up or freshly rebooted did not count towards a half.

That still lost pages, as the attack shows. Applying the rule for retired nodes to every host would close that case too, but would keep an ordinary host from starting beside one dead pool node, if another was retired while it was down. That was not built.
The old bug only refuses writes, so the fix was undone.

## Attack

An independent tester brought the loss of N914 back in three ways, with real processes. A new node made up the successor's majority after a retirement. The shared node rebooted on a disk from before its fence. And the successor ran on a clone with the first machine's id, host name and runtime path, which turned the rule for retired nodes off.
Between 783 and 4,658 of 6,000 pages became errors. The first two ways were mended, and the third was not. The build without the fix lost nothing in any of them.
