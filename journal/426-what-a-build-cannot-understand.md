# Upgrades, and what a build cannot understand

## The problem

A rolling upgrade from commit 932098d3 to 2ec6cff6 lost every page in 7 runs of 8, and `status` said HEALTHY. Both builds called themselves 0.1.0 and disk format 6.
We repeated it once: the host logged "this disk is old or empty", recovered from the pool, and every read failed.

## The wrong guess

We expected a list of signed fields to have grown, so that the host's record in etcd failed its signature and counted as absent. But `signatures.cc` differs between the two commits by one comment.
Reading the rest of the difference gave another chain:

1. The rollback marker had grown by one member. A marker of another size was passed over, as after a reboot.
2. After a reboot, a host compares the counters that etcd and the pool hold with its superblock's note of what it had sent.
3. That note, and the counters, had gained fields: the labels' ages, and stamps. The earlier build's had none, so the note explained none of the host's own counters.
4. A counter that the disk cannot have sent shows the disk to be old, and an old disk's pages are forgotten.

So the absence of a field was taken as evidence. The guess was still a bug, in the other direction: etcd's record can be the only trace of a write, and a host that takes it for absent accepts an old disk.

## The rule

What cannot be verified or understood is neither true nor absent.

| It meets | Before | Now |
|---|---|---|
| A rollback marker of another size | Replaced it | Refuses to start |
| A commit without a stamp, or a commit or superblock with an unknown field | Read on | Refuses to start |
| Its own record in etcd, with a bad signature | Took it for absent, and overwrote it | As if etcd were down |
| A pool node's manifest, floor or unchecked counter, with a bad signature | Skipped it, and counted the node | As if that node were down |
| A damaged record of a sweep | Took it for absent | Waits |
| A record that needs a later build | Waited, with one line in the log | Waits, and `status` names the record |

Treating the source as silent adds no state to a start, since each source can already be down. It gives a thief nothing: a pool node could always stay silent, and whoever can write a host's record could always write malformed JSON, which already stopped a reboot.

## Options that lost (on paper)

- **Wait only if the signature is the host's own, and its digest differs.** That keeps a host going beside a forgery. But damage inside the signature looks like a forgery, and that record may matter as much.
- **Let a running host overwrite such a record.** It may be a successor's, and the record also renews the lease.
- **An order that discards the record.** Deleting one key with `etcdctl` does the same, and the runbook states the risk.
- **Let a pool node that has lost its fences wait too.** Any host's key can write that host's record, so one key could keep every pool node from catching up. The node takes the fence from its peers instead.

A pool node still does not pass on a catalog or a counter whose signature fails. It cannot tell those from forgeries, and the host checks its own floor. The fingerprints below keep one release from causing that in another.

## Taking over format 6

Format 7 only adds fields. Every start already rewrote all three superblocks before anything else, so the migration is one line: it writes them with the new number. 0.1.0 refuses a disk on which any copy has another format.
A power loss can leave any mixture of the two numbers, and a test tries 300 instants. We considered keeping the number 6 until a new field is first written, so that an operator could go back. Every later change would then have had to know whether it was the first.

## Keeping it so

- `tests/fingerprints.txt` has the signed bytes of 16 kinds of statement, from samples with every field set by reflection. The same samples, compiled against 0.1.0, gave the same fingerprints.
- `make fingerprints` cannot alter a released version. Overwriting format 6's fingerprints is how these two builds came to share a number.
- The marker's layout is pinned at compile time.
- `tests/operations/last_release_test.py` builds 0.1.0 from Git, and upgrades from it. Stored disks would have been quicker, but they cannot hold a running guest, a marker or an etcd.
