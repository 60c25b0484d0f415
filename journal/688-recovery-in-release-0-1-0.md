# Recovery in release 0.1.0

The manual of release 0.1.0 spread the rules for recovery over three pages. They are gathered here unchanged, as the record of what that release did and promised.
[The promises](../docs/promises.md) and the headers in `src/host/recovery` and `src/pool/recovery` describe the present.

## The four promises

**1. Acknowledged means saved.** A swap-out is acknowledged only once it is synced to the host's NVM. A swap disk's write or free also waits until
a majority of the pool has recorded that commit's number, or etcd has while no such majority is in reach. Until then nobody reads it. A page
leaves local NVM, and counts as in the pool, only once it is synced on two pool nodes and a recovery would find it there. It is not lost while one copy survives. Pool nodes
restore a missing second copy by themselves, also while its host is down. A copy on a disk that hangs, or fails every read, counts as missing.

**2. A swap-in returns the last acknowledged contents,** also while the page moves between tiers. A page that was
never written, or was freed, reads as zeros. A page with no surviving copy is an error (EIO on a swap disk; a
memory guest is stopped with a message), never zeros and never older contents. A one-page write that was answered
with an error has changed nothing. One that got no answer may or may not have been saved, whole.

**3. Without the pool, swap-outs stay local or are refused, and swap-ins of pool pages wait.** On a swap disk a refusal is ENOSPC,
after the write has waited for `write_timeout_s`, by default 10 s; a memory guest keeps the page, and may wait for a frame.
A QEMU that [holds the disk](../docs/qemu.md#who-may-use-a-vm) would answer that refusal by pausing its guest for good. So the daemon counts the refusal and tries that write again, until it is saved.
That timeout runs only while the host's attempts to make room fail, and starts again if the daemon stands still for a second. On a machine that is merely slow or paused, a write waits its turn however long that takes.
Nothing is refused while quota and reachable space remain, except a change
to a page that lives in the pool, or was moving there when the pool fell silent, while fewer than two pool nodes can be reached,
and any change to a swap disk while neither etcd nor a majority of the pool can.
A pool node whose disk has failed does not count as reached. Nor does one that the others have replaced as a partner, until it has reached etcd and two other pool nodes, if the pool has two ([why](bugs/510-w10-an-obsolete-hand-over-counts-as-proof.md)).
A host frees or reuses pool space only while it reaches a majority of the pool, so without one the reachable nodes can fill up. That is the cost of keeping its pages safe from a replaced daemon ([why](bugs/914-n914-a-replaced-daemon-deletes-pool-pages.md)), and [a known bug](../docs/known-issues.md) (N915).
A move to the pool needs two nodes as well, so without them a host whose own NVM is full refuses new pages.
Such a change or move also needs a *third record* outside those two nodes: in etcd, or on floor(N/2) more of the pool's N nodes, reached by the two or by the host. Without one it waits or is refused in the same way, and `tierswap status` says so.
That is the cost of a right answer after two pool disks and the host's are harmed together ([why](bugs/617-n617-a-moment-old-disk-beside-an-empty-one.md)). It applies only while etcd is out of reach: in a pool of two, in one of three or four with a node away, or in one of eight with three away.
Reads go on meanwhile, other swap-outs stay local, and no memory guest is stopped. But one stands still once all its resident pages are changed ones with a pool copy. Apart from this, running memory guests need no etcd, and swap disks need none while a majority of the pool is in reach.
In figures: while the pages that must be stored, their second copies and 128 bytes of index for each would fit with every NVM file 85% full, nothing is refused. The first 4 MiB of each file do not count.
Neither do garbage and the copies of resident pages, which also make way within a quota.
The fix for [N922](bugs/922-n922-a-copy-takes-pages-back.md) has a cost here: a host that has changed no page since its start takes none back from the pool, so its spare NVM is of no use to a neighbour that overbooks. That is [a known bug](../docs/known-issues.md) (N942).
So has the fix for [N897](bugs/897-n897-a-copy-on-another-machine-deletes-pool-pages.md): until then, a host that has ever changed machines keeps the pool room of guests that have ended.
A write of part of a page, which swap never sends, must read the page first. So it waits like a swap-in, and so do later
writes to that page. Their timeout starts when their turn comes, unless that disk has refused a write in the meantime.

**4. No grant beyond capacity, and no VM beyond its quota.** Each pool node alone grants its own space, and checks
every write against it. A write beyond the quota is refused at once; an overwrite at the quota succeeds.
A lost page is not charged to the quota, so a write to it counts as a new page.

## After the loss of a disk

| Lost or old | What happens |
|---|---|
| A host's | The host notices before it answers, and takes back its VMs' pool pages. Every other page of those VMs is an error until it is written whole or freed. The same holds for a second loss. It needs etcd, and all pool nodes but one. A pool node that has rebooted or joined counts once it has heard that one, or had replaced it as a partner before. The latter does not hold for two that did so together, which is the cost of the fix for [N901](bugs/901-n901-an-absent-node-has-the-last-third-record.md). Pool disks that were lost earlier do not matter, if repair had finished in between |
| A pool node's | The node notices, and counts as a copy only of what it really has. It is `catching up` until it has heard every other node that it may have shared a catalog with, or every other member if a second node has lost its disk too. After a reboot it serves reads at once, even without etcd; a page that it lacks waits until it has checked its disk. It takes writes as soon as it reaches etcd, but a host relies on its answers about catalogs and counters only once its peers have confirmed its disk. Deleted segments do not come back |
| An etcd member's | The member catches up before it votes, by copying another member's disk. After a reboot it does so whatever its disk holds. It keeps its own disk until the copy is complete, and it leaves the membership only if its key is revoked. If the others have no quorum, it waits to hear from every member, and takes the newest log of all |

Once a host has been started on another machine, the earlier machine refuses to start from its old disk or an empty one, and fences nobody, whether or not its replacement is running, and whatever etcd remembers.
Only an operator [moves the host back](../docs/maintenance.md#moving-a-host-to-another-machine). On one and the same machine, an old or empty disk needs no operator.

Once a pool node has been started on another machine, each peer that has heard the new daemon takes nothing more from the earlier one, with or without etcd.

A host or pool node whose disk is not mounted, or has another, empty disk mounted in its place, refuses to start and changes nothing.
The same holds for a file that is another node's, is cut short, or is still being copied. A file grows only after its node has accepted it.
A host that is started on an empty or old data folder with no sign of a missing mount cannot tell that from a loss, and recovers. If its own disk comes back before any page has been written or freed,
or any VM changed, every page comes back with it. Otherwise its pool pages do, and the rest are errors. The same holds after a start on a copy with holes, or on another machine.
If guests were served from a copy that lacks only unanswered writes, the original waits for an operator's order, since those writes would appear late.
A daemon whose NVM file is deleted under it acknowledges nothing more, and stops.

Corrupt bytes are always detected. A pool page is then read from its other copy and mended. A local page has no
other copy, and on a swap disk it is an error unless DRAM still has it. A read that fails is tried for 2 s before it is an error.
A memory guest is stopped only for a page of which no record is left. For any other it waits, and `tierswap status` names the page and [the command that ends the wait](../docs/runbook.md#page_unreadable).
No record is given up because it is corrupt or unreadable. It stays until its guest overwrites or frees the page, and is served again as soon as it reads right.
No damage undoes an acknowledged commit, however soon after it the power fails: it costs the damaged records, as errors ([journal/503](bugs/503-w3-an-acknowledged-commit-undone.md)).
A pool node deletes a live copy only when two other nodes have all of its blocks, so a drain waits for a last copy that cannot be read.
Neither a daemon nor a command that holds a key leaves a core dump.
A host that is given the wrong secret stops before it serves or changes anything, even if its disk is empty and etcd has forgotten it.
A bad block of data costs only the records in it, and the pool keeps two copies of the good records beside it. A node's journal is stored twice and its superblock three times, so they survive any one bad 4 KiB block,
whether it holds wrong bytes or zeros or cannot be read, and the next start repairs it.
A write that meets an unreadable block writes all of that block, with the records beside it as they were, and so mends it. If damage takes every copy of something, the node does not
take the disk for an old or an empty one: it refuses to start, writes nothing, and [says what the operator can do](../docs/runbook.md#host_down).
That holds even for a file of nothing but zeros. Only a data folder without an NVM file, or with one that was never written to, is an empty disk.

A host records its disk's commit counter in the rollback marker (memory that outlives the daemon), in etcd, and on the pool nodes. After a restart the first is enough, so it needs no other node.
It still checks its disk against the other two as soon as they answer. If it restarted without a majority of the pool, its first overwrite of a pool page waits up to 3 s for one.
After a reboot it serves once etcd and a majority of the pool nodes have confirmed its disk and fenced its earlier runs. Otherwise it waits, and `tierswap status` names the operator's override.
A memory guest's swap-outs wait for no such record. The guest itself counts them, so if it outlives the marker, it is served only from a disk that has them all, or after a recovery.
A pool node records its own counter in the same three places, and before it acknowledges a catalog it does so on third nodes or in etcd. If it reaches neither, the host records that catalog there before it relies on it. When it is new, and after a reboot or a lost disk, it counts towards a host's majority once it has heard half of the pool's members, or all of its peers.
It also counts for any host that has recorded its counter there since, though not for a disk that comes back after a run on another. A node that has lost its disk must also have caught up.
So a minority of pool nodes being down or still catching up does not stop a host, unless it reboots together with a pool node while exactly one other of three is down, or two of five.
Then a power cut and two old disks look exactly alike to the nodes that are up ([journal/133](133-a-pool-node-that-reboots.md)).

etcd may forget pool nodes. So a host also counts every node that its disk, its own record in etcd or another pool node names, and it never takes an empty list for an empty pool.

No node deletes a surviving copy because it is in doubt. A host that has lost its disk, and cannot prove which of its pool pages are current, waits until an operator [discards them](../docs/runbook.md#host_recovering).

## Retired machines

Only an operator retires a host or a pool node, with [`host rm` or `pool rm`](../docs/maintenance.md#retiring-a-host). The order is signed with the authority's key, as is one to drain, so no other key and no record in etcd can bring either about. From then on etcd takes no change from that node, and
no pool node that has reached etcd since takes a request from it, or counts on it. The pool counts on a node that has drained just as little, and answers it only while it has to finish its drain again, because etcd has forgotten the end. That holds after a restart, after the loss of a disk,
and after etcd is restored from an older backup or emptied: any one pool node that knows the order puts it back, within about a second of reaching etcd. A retired host's names and grants come back. A retired node that runs again stops as soon as it hears of it from
etcd or the pool. Until then a retired host that is cut off from both goes on serving its own guests from its own disk.

## The journal

A chain of frames, each one sector:

    checksum 8 | commit number 8 | link 4 | next extents 2 x 4 | payload length 2 | ends a commit 2 | payload, up to 480 | zeros

Every frame is stored twice, at the same offset in the two halves of an extent, or in two extents if they are 4 KiB each. Either copy is
enough, and a start rewrites each block in which one was bad. The checksum covers the rest of the sector and is seeded with the frame key.
The link is the low half of the previous frame's checksum. The last frame of an extent names the next extent twice, or the next two.
Each commit is followed by an *end marker*, which the next commit overwrites: a frame with the same commit number and no payload.

The payloads up to a frame that ends a commit are one `Commit` message: the commit counter, changes to the state, and the position and checksum of
each piece of data written with it. A host's changes are `HostChange` messages; a pool node's are in [pool.md](../src/pool/README.md).

When the journal is twice the size of the state, the node writes a *checkpoint*: it logs the whole state again, a piece with each commit. Then the
superblock is pointed at the first piece, and the extents before it are free. A restart carries on from the last piece.
A host's pieces are its VMs, then its segments, then its pages. So a replay may meet a change to a page whose segment it does not know yet.
A host whose index is large for its disk does this sooner. The room for a whole checkpoint is always kept back from data, and a commit that would
use that room waits until a checkpoint has shortened the journal. A host's checkpoint has 19 to 21 bytes for each stored page. For a VM that was
recovered after the loss of a disk, it also has a bit for each page, set once the page has been freed.

A commit is *sealed* once the superblock counts it as durable. That takes a second sync, after the commit's own, and nothing is applied or acknowledged before it.
The superblock also names the present incarnation, and the one commit that may follow without a new superblock. The first commit of an incarnation is written after a superblock that names it.
A nonce there changes with each incarnation. The rollback marker repeats it, and confirms no disk that has another.
The superblock also notes which counters had left the machine when the last commit was sealed: the highest under each label, for as many of the newest labels as fit the sector. Each commit has a *stamp* from the clock, which the counters that leave after it repeat. After a reboot, a host takes its disk for old if etcd or the pool has a change that this note rules out (`src/journal/sent_note.h`).
A replay stops at the first frame that neither copy has, and then decides what that means:

| It finds | Meaning | The node |
|---|---|---|
| Neither copy can be read, or the device answers no reads | Unknown | Refuses to start, and writes nothing |
| That commit is sealed, or a frame of a later commit lies further on in the same extents | Damage | Refuses to start, and writes nothing |
| The rollback marker, etcd or the pool knows of a later commit that the superblock allows, and neither copy has an end marker | Damage, or a copy that was taken during a write | Refuses to start, and writes nothing |
| They know of a later commit, and there is an end marker or the superblock does not allow that commit | The disk is old | Recovers |
| Otherwise | The end of the log | Drops the partial commit, if there is one |

A sector counts as unreadable only if it fails both before and after the device has answered another read. A refusal says "damaged" only if both copies
of the missing frame were read, and "cannot be read" otherwise.

If the last whole commit is not sealed, nobody has seen it. It is dropped if a piece of its data has the wrong checksum or cannot be read. Otherwise the start seals it.
If the last commit moved a page, and neither of the page's records can be read, a host journals the former entry as a *fallback*, until it can read the new record or the page changes.

A rollback marker can go back together with its disk. So a restart that reaches neither etcd nor a majority of the pool journals the counter at which it began, as *unconfirmed since*, and later restarts keep it.
The host serves, but records no counter until one of the two has answered. If they know of a change after that counter, the disk is old, however far its own commits have got.

## A disk that comes back

A host cannot know whether it has been started on the right disk: a lost one may be only mislaid, and a copy may be a bad one. So from each start until it changes a page or a VM, its commit counters also say *unchanged since* the counter of the last change.
The commit with the first change drops those words, and a swap disk's change is acknowledged only once that commit is recorded. They go wherever a counter goes: into the journal, the rollback marker, etcd and the pool.
A disk is old only if it is behind the *last change* of the highest counter. That is the counter that it names, or else the counter itself. A disk that is not behind starts as after a reboot.
If the host has run on another disk meanwhile, the start then reads the pool's newest catalog, which needs all pool nodes but one. Each page that is listed there in the version that the disk has takes that place.

A later counter hides earlier ones, so these rules keep it from hiding a change:

- A recovery waits up to 5 s longer for a majority of the pool, and then names the last change that it has heard of. An absent node may know of a later one, and keeps it.
- So a disk that is behind any known counter needs etcd and a majority of the pool, whatever the rollback marker says. A node that may have lost counters is no part of that majority, even if the run in between has reached it.
- An earlier daemon may acknowledge writes until the recovery has fenced the pool. So the recovery then asks a majority again, and only afterwards tells the pool its own counter. A host that is fenced stops naming a last change.
- Of two counters the higher one counts, but with the later of their last changes. A recovery that is resumed looks at the evidence again.
- A recovered host declares no further segment dead before its first change is recorded, since the returning disk may point into one that no catalog lists. So it does not compact either, however full the pool is. An operator's order to discard pages lifts this rule.
- Moving a page out of the pool counts as a change, and so does a refill, since the returning disk may point into the gaps. So promotion waits for the first change, and a refill waits until a write needs its room.
  No page is taken back to make way for another host until then either.
- Two copies of a disk may both have the last recorded change, and differ in writes that were never answered. So etcd and the manifest also have the last unchanged counter of a disk that was not recovered, as *shown*.
  A disk that is not past it, and has another last change, waits for an operator. A recovered disk that has rebooted has a second field, which concerns only disks that were changed since its recovery.
- A memory guest's write is a change, which the rollback marker shows at once, and so does the count of swap-outs in the guest's notes: each incarnation counts in a higher range. Its frees are in its own notes, so dropping its records is none.
- Nothing that a host does unasked is its first change: not recording a VM as memory because its lock file says so, not removing the transient VM of a guest that has ended, and not finishing a removal. A disk that comes back does each of these again.

## A restart that is not confirmed

The rollback marker may have gone back with the disk. So from a restart that does not reach both etcd and a majority of the pool, until both have answered, the host's runs form a *branch*.
Each has a random id of 64 bits, of which the upper 32 are the branch's. Bit 33 is set once a majority of the pool has checked the run, so its changes from then on are kept like another branch's. A counter has the id of the run that made its last change, or zero if that run was confirmed.
The journal keeps the counter at which the branch began, and the last change of each of its runs. A later change that is none of those shows the disk to be old, whatever its number.
While the latest change that etcd or a pool node knows of is a branch's, it also keeps the latest of any other. [Journal 880](bugs/880-n880-an-old-disk-with-its-marker.md) has what the host withholds meanwhile.
A running host also takes its disk for old if etcd holds a change of its incarnation that is above every counter that it has sent there.
Each counter for the pool has a *label*, which is the time of that label's first use. It also says up to which commit a majority has shown the host no foreign one. A pool node keeps the highest counter of each label above that, 16 at most. A host takes its disk for old if it has not sent one of them.

## After a reboot

A node needs etcd to check its disk and to take a new incarnation. Until then it is *starting*: it answers only its owners' reads, from the segments that its journal lists.
That is safe on any disk, since a host accepts only the version that it asked for. Its replies say that it is starting. So a host chooses it for no write, and takes a record that is missing or wrong there
as a reason to wait, not as a loss. To its peers and to `tierswap status` it is still down. [journal/206](206-reads-before-the-disk-is-checked.md) has the reasons.

A reboot erases the rollback marker, and etcd knows nothing of what a node did while etcd was unreachable. So each node also records its commit counter with every peer
that it reaches, within 750 ms of a change. After a reboot its disk is *unconfirmed* until half of the members have said that they know of no later commit, or all peers have answered.
If one knows of a later commit, the node has lost data, and catches up as below without restarting.

An unconfirmed node serves reads and puts, and repairs segments. But a recovery counts it as silent, a rebooted host leaves it out of its majority, a peer that is catching up waits for it,
and it neither bars an absent partner nor finishes a drain. `tierswap status` shows whom it waits for.

Those records lag, so a disk that went back by a moment is confirmed too. A rebooted node therefore copies the hosts' counters and manifests from each peer before it counts that peer's confirmation, and takes every higher catalog
from *every* peer, since only its partner has a catalog's other copy. Until it has so heard them all, a recovery counts it as silent, a peer that is catching up waits for it, it finishes no drain, and it does not bar a peer that it has yet to hear.
If a catalog finds no room, it tells its number instead, and is then silent only for a recovery that finds none as high.
It need not hear a peer that is retired. Nor need it hear one that was replaced as a partner before the reboot, unless another peer may lack catalogs too: the absent one may then have the last third record. A new node does the same, because an emptied node that etcd has forgotten looks new to itself.

The partner may lose its own disk meanwhile. So each of the two answers `put_catalog` or `hand_over_catalog` only after a *third record*: its counter is on floor(N/2) of the N members, not counting the pair, or else in etcd.
A node that drains does not count as one of them. If too few can be reached, and calls to etcd have failed for a second, the answer says that there is no third record. A hand-over then proves nothing.
A host signs the catalog's number, its *floor*, and leaves that in etcd or on as many third nodes (`record_floor`), or else takes the catalog for failed. A recovery accepts no catalog below a floor.
Every node copies from etcd the floors, and each peer's counter at its last catalog, since etcd may be restored. [journal/617](bugs/617-n617-a-moment-old-disk-beside-an-empty-one.md) has the reasons.

The nodes also copy the hosts' commit counters and manifests from each other: when they first meet, whenever the membership changes, and after a loss of data. A node that lost data
is left out of a host's majority until it has heard half of the members. A member that has left counts as silent until then.
Hearing all its peers will do too, unless they lack as much as it does and its list has one member or skips a number, which an emptied etcd can cause. A new node with such a list also stays silent for a recovery ([journal/765](bugs/765-n765-emptied-nodes-take-themselves-for-the-pool.md)).
[journal/133](133-a-pool-node-that-reboots.md) has the argument.

## After losing data

A node with an old or empty disk takes the owners' epochs, and an even share of their reservations, from etcd before it answers. It then serves reads and puts, while:

1. **Catching up.** It takes from each other member every catalog that is higher than its own, and adopts the reservations that it sees there, if they are higher,
   until their owners ask again. A member that is down keeps it in this state, and a recovering host counts it as silent. Then it drops what is dead.
2. **Refilling.** The nodes set aside room for every missing second copy, which new data cannot use.

If two nodes each ask before having heard the other, a catalog may be gone from both. Once every other member has answered them, both set `complete_since` to their present
incarnation, in etcd, on disk and with two peers, and from then on guarantee only the catalogs written since. [journal/022](022-catching-up.md) has the argument.

A node need not hear a member if either of the two had handed their shared catalogs to a third node before the loss. A node does that for every member that is absent for 10 s, or retired. etcd keeps the record,
so it still counts once the node that made it is dead or retired. [journal/131](131-catalogs-are-repaired-too.md) explains why that is a proof.

## When etcd has gone back

Each node is a *witness* of its peers: it journals the incarnation, the term and the `complete_since` that each has told it. A node that starts asks every peer for those records, and for the members that it knows. A recovering host gets the records with each fence.

| etcd has forgotten | What happens |
|---|---|
| An incarnation, and issues it again | Each incarnation has a random nonce. A node refuses every request and answer from an earlier incarnation than it has heard, or from the same one with another nonce. The refused node serves only reads, takes a higher incarnation, and catches up |
| A member | A node that has lost data or rebooted waits also for the members that its peers name |
| A term | A node uses a new term only once two peers have recorded it. A hand-over counts only against the highest term that any node knows, and only once every third node has answered. A draining node leaves the terms that it knows with two that stay |

A host is told a node's incarnation only once the peers have heard it, so that no catalog names one that could be issued again unnoticed.

The same refusal fences a node's first daemon when a second is started on another machine. The first stops as soon as it reaches etcd.
A node that takes a new term bars each peer whose incarnation, by etcd or by that term's witnesses, it has not heard, since only the later daemon can then take a term.
A node believes one peer's refusal if it shows the later incarnation with the node's own signature, which each witness keeps. Without that, it does so only if that peer has not accepted it since its last reboot. Otherwise it takes two, or 12 s while the node is still catching up.

## Not promised

- **Local pages have one copy** (the brief asks for no more). They are lost with the host's disk.
  That includes a page that has come back from the pool, because it was read often or because another host needed the room ([why](bugs/762-two-suspicions-about-moves.md)).
  A page whose overwrite was still unanswered may be lost too, since that write may have been saved.
- **The local pages of a disk that comes back after guests have changed pages on another** (impossible to avoid once that other disk is gone). It is then an old disk. What was changed is known only to the other disk, so only the pool's pages can be proved current. Two surviving disks are not merged ([journal/524](bugs/524-l4-a-disk-that-comes-back.md)).
- **A rollback whose evidence is lost too** (impossible to avoid: [the proof](bugs/504-w4-a-slightly-old-disk.md#what-no-fix-can-cover)). While a majority of the pool is out of a host's reach, only etcd records its commits.
  The pool gets that record from the host as soon as it answers, and from etcd within seconds. If etcd loses it before then, *and* the host reboots on an older disk, no evidence survives.
  What the pool knows survives the loss of any one pool disk at a time. If etcd knows nothing, then two pool disks that are lost, go back or are retired together may take the evidence with them.
- **A catalog whose every trace is lost** (impossible to avoid: [the proof](bugs/617-n617-a-moment-old-disk-beside-an-empty-one.md#what-no-fix-can-cover)). In a pool of two, or while fewer than floor(N/2) other pool nodes are in reach, a catalog's third record depends on etcd.
  The other nodes copy it as soon as they answer. If etcd loses it before any has, *and* one of the catalog's two nodes reboots on an older disk, *and* the other's disk and the host's are lost or go back too, no evidence survives. The host can then recover older contents.
  One third node with the record is enough, and is waited for. It does not help if it is retired, loses the record with its disk, or is away and joined so late that neither etcd nor any node that answers remembers it.
- **An answer to an overwrite that was in flight when the host lost both the pool and etcd** (impossible to avoid). If its page lives in the pool, the host can neither accept nor refuse it
  safely ([why](132-undoing-a-refused-write.md)), so it waits until either is back. The same holds if it loses etcd and the nodes that could take a third record. So does any change to a swap disk that is committed and not yet recorded, and with it any read of that page. Writes that arrive more than 20 ms later are refused on time.
- **A pool node's return while etcd is down** (impossible to avoid, if spaced disk losses are to be recovered: [why](131-catalogs-are-repaired-too.md)). If the others replaced it as a partner, after ten
  seconds of absence, it serves reads at once. But until it reaches etcd it is not one of the two nodes that an overwrite of a pool page needs.
- **etcd's last writes, if every member that acknowledged them loses them** (impossible to avoid: no copy survives). etcd holds no pages. Running nodes
  write their records again within a minute, and no running host removes a VM because etcd lacks it. If another host has taken a VM's name
  in that minute, both VMs keep running, and commands reach the newer one until it is removed.
  While a host cannot reach the pool, only its disk and etcd know that it has refused an overwrite of a pool page. Its next catalog tells the pool, as soon as two nodes answer. If both are lost before then, that page is an error:
  every surviving byte is then the same as if the overwrite had been saved.
- **A quorum of rebooted etcd members while another is away** (impossible to avoid). Their disks may be old copies, and only the absent member could show that.
  So they wait for it, or [for an operator](../docs/runbook.md#etcd_down) ([why](091-a-roll-call.md)). Nothing is lost, and running guests do not notice.
- **Two pool disks at once** (beyond the brief's two copies). Pages whose two copies were on those disks are errors. If a host loses its disk too, before it has reached the pool again,
  nothing can prove which of its surviving pool pages are current. They are kept, and the host waits for an operator.
- **Room that does not exist** (impossible to avoid). A pool that is overbooked, has lost a node, or was drained with `--force` may be too small for every quota.
  Its space then goes to second copies first, and then to whoever writes first. Once it is full, swap-outs within a quota are refused, and missing second copies
  wait for room. A node counts as lost after 10 s of silence, but the room for its copies is kept from within a second of its falling silent.
- **Pages whose secret is gone for good.** This cannot be avoided: no disk holds plaintext, so nothing but a host's secret opens its pages.
  `tierswap init` leaves a second copy of each secret in the cluster folder, which is to be backed up. A secret that is missing or wrong for a while costs nothing.
- **A key that is stolen** (outside the brief). No key but a host's own secret reads or forges its pages, and none but the authority's retires or drains a node. Until it is [revoked](../docs/runbook.md#a-stolen-key), each can still do this:
  - A **host's or a pool node's** reads the whole registry, every VM's name and size included, and harms that node. It can slow etcd by 1,000 requests a second at each member, but not fill it.
    A pool node's can end that node's own drain early, once the operator has ordered one, and do what a pool node that lies can (see below).
  - A **host's** also manages that host's VMs, takes up to 8 MiB of VM names that are free, and can destroy that host's pool pages. It can reserve or fill all free pool space, and the nodes' reserves, so that admissions are refused, and repairs and drains wait for room.
    By [a known bug](../docs/known-issues.md) it can also take any amount of the room that others have reserved, so that their writes are refused (N702). By recording a large reservation it can make `pool drain` ask for `--force`.
    Another known bug lets it keep a drain from ending although there is room (N803). What it has stored can outlast the revocation, and goes when that host is retired.
  - A **retired node's** only reads the registry. Between a restore of etcd and the return of its order, it can also write the records that were its own. A drained node's can do that until `pool rm`.
  - The **scheduler's** reads the registry, and adds, changes and removes any VM on any host, with its pages. It can also drain a host, and change its memory budget.
  - An **etcd member's** can forge or erase any record, and fill, stop or take over etcd. That stops admissions and the start of rebooted nodes, and can end a drain early. It is as bad as any restore of etcd, at the moment of the thief's choice.
    It sees each order that a command has signed, so it can carry one out although that command then failed.
    A host takes a forged disk record for an erased one, unless the thief also has a key that this host has ever had. So guard the members' machines best.
  - The **operator's,** `admin.key`, can do all that the last two can, and give a waiting host the orders `trust-disk` and `discard-pages`, which can cost right answers and pages.
  - The **authority's,** `ca.key`, makes any other key, and cannot be revoked.
- **Protection from an etcd member's old disk, and write rights for each node, with an external etcd** (the operator's choice). Both come from `tierswap etcd-member`;
  [the deployment guide](../docs/deployment.md#using-an-etcd-that-you-already-run) says what follows without it.
- **A pool node that lies** (outside the brief). It cannot read or forge a page, stop a running host, make a host give up its disk, forge a catalog, or show a recovery what a segment held before a refill: [hosts sign](../src/pool/README.md#what-a-host-signs) all that it could pass on. Until its key is revoked, and its node retired, it can still do this:
  - It sees record sizes, and which page numbers are stored.
  - It can lose its own copies, and pose as the second copy of any segment or catalog, or plant a false one. One real loss of a pool disk can then cost pages. False copies outlast the revocation.
  - It can keep back the newest catalog. If a host loses its disk while that catalog's other node is down, or after that node has lost its disk too or was retired, the host can recover older contents.
    So it can if the liar has kept a catalog from a run that a restore of etcd and a lost disk have made all others forget.
  - It can make a peer that reboots or loses its disk believe that both have lost catalogs. If a host loses its disk before it has written a new one, it cannot prove which pool pages are current, and waits for the order to discard them. Retiring the liar does not undo that.
  - It can overstate its incarnation, which hides its own later losses of a disk from a recovery. That outlasts a new key, so retire a node that was broken into.
  - It can fill the pool with copies that nobody needs, or claim room for repairs, so that writes are refused. It can hold up writes, repairs, drains, the catching up of other nodes, and a host's start after a reboot or a lost disk, also until an operator decides.
    It can exhaust the memory of a host that is recovering, with a catalog that never ends.
  - It can keep a bad block on another node from being mended, if it holds the other copy. It can have a forgery replace that block, but only at the cost of records that were damaged there, or whose slots were. That copy can then count as whole.
  - Two pool nodes' keys together can delete any pool page. A pool node's key together with a host's, even a revoked one, can do all that this host could.
- **Reserved room, to a host that overbooks** (impossible to avoid). What a host with `overbook` at 1 has reserved is kept for it even while unused, because stored pages
  could not be evicted when it asks. To a host with `overbook` above 1, that room counts as full. Where every host overbooks, none is kept.
- **Knowing the outcome of an unanswered `vm set`.** This cannot be avoided: as with any request over a network, it may have taken effect, in part or whole, or may yet do so.
  The command says that, and repeating it until it succeeds ends the doubt: the first can then undo no later change. Until then the VM has the old limits or the new; if it has outgrown the new
  quota when a recovery finds that in etcd, it gets as much as its pool pages need. A `vm set` that is refused has changed nothing.
- **Moving a VM to another host.** This is outside the brief: a VM's swapped-out pages stay with the host that admitted it. A guest with paged RAM can move by QEMU's pre-copy migration,
  which reads all its pages back. A guest with a swap disk can move if [QEMU copies the disk too](../docs/libvirt.md#migration).
- **More waiting reads than a host can remember.** A swap disk with 65,536 reads waiting for the pool answers further ones with ENOMEM. Some bound is impossible to avoid,
  and the other choice is to stop reading the socket, which would leave writes neither saved nor refused. Linux has at most 128 requests in flight on a connection, and QEMU 16.
- **Requests behind others on one connection.** A connection is a stream, so this is impossible to avoid with bounded memory. A request is not read, and a write's timeout does not start,
  while the VM's earlier writes are waiting and fill its budget, or while the client leaves its replies unread. A reply of over 512 KiB, which swap never asks for, may be sent in pieces. If the pool fails
  in the middle of one, that connection's other replies wait with it; if a page is lost just then, the connection is closed. Other connections and other VMs are not affected.
- **A hypervisor process that has been broken into.** This is outside the brief, whose guests are tenants inside their VMs. A hypervisor that is
  broken into can have VMs admitted on its host, take or lock one that nobody uses, or allocate memory for itself. If it runs as the daemon's user, it can stop the daemon with a signal. It can also block its shard by holding a kernel lock on its own memory, and it states its own resident limit.
  Confine it with a cgroup, and with a security module or a user of its own against `ptrace` and `/proc`, as any hypervisor is; the pages that the daemon installs are charged to its cgroup. What it can ask of the daemon is bounded:
  a large free takes turns with other guests' faults, and attaching again is rate-limited ([journal/163](163-a-hostile-hypervisor.md)).
- **Guests across a reboot** (outside the brief). A memory guest's resident pages are the host's RAM, and go with it.
