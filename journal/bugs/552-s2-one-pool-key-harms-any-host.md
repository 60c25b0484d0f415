# S2: One pool node's key harms any host

Found by the outside review.

## How it showed

With one pool node's key, even a retired one's, a caller fences a host, replaces its catalog, or overwrites its segments.

## Cause

A pool node believes any peer about a host's epoch, catalog and generations, and a host gives up its disk on one reply or one record.

## Fix

A host signs what others pass on for it, with its TLS key. [The pool](../../src/pool/README.md#what-a-host-signs) lists the statements. Each request and reply was then read for what a liar could do with it:

| The lie | Now |
|---|---|
| A higher epoch in a peer's request | Only a put that the host has signed carries an epoch |
| A relayed put with other bytes, or one that is never relayed | The second node checks the signature, and the host checks that node's receipt |
| A made-up, renumbered or altered catalog, to a peer or to a recovery | The head is signed, and has a digest of the entries |
| A copy of a made-up generation | Generations are signed |
| A copy with other bytes, so that the real one is given up as a third | The copies' digests are compared first |
| "That segment is dead" | It takes the node's own catalog, or two peers |
| `fenced`, or a later commit counter, to a host | The host wants its own signature, and otherwise takes the node for silent |
| A later counter or manifest, to a peer | They are signed |
| Made-up members | Each signs its own record |
| An outdated copy that has no live record | The host drops current copies only if its index needs nothing of them |
| A host's disk record in etcd | It is signed, and counts as absent otherwise |

[N712](712-n712-any-two-keys-retire-a-node.md) has the other half: only the operator retires a node, and a retired key harms nothing.
Two more ways to harm pages are [N700](700-n700-a-holder-destroys-what-is-refilled.md) and [N701](701-n701-a-forged-summary.md), which are both fixed. What a liar can delay or refuse is in [the promises](../688-recovery-in-release-0-1-0.md#not-promised).

A signature stays valid when its certificate expires or is revoked, or a host could not recover after its key was replaced.

## Test

`one_pool_key_test` has the review's four cases, and all fail without the fix. The review's scripts pass, but they no longer fit: their forgeries name no incarnation, and are turned away for that alone.
`HostilePoolNode.*` and `PlantedCopy.*` have each lie of the table, and each fails with the checks switched off. `KeySigning.*` tests the real signatures.

## Cost

All three formats change. A signature has about 500 bytes. A pool node keeps one with each fence, counter, manifest, catalog, member and refilled segment.
By `openssl speed`, signing takes 26 µs and checking 80 µs, on the loop. No benchmark of the whole was run. So a swap disk's commit takes one signing longer, and a catalog three signings and two checks.
A host and the second node each hash a new segment, which is about 1.6 ms for 2 MiB. A host keeps a digest of each of its segments, about 100 bytes with its map.
A node reads its own copy before it gives that up. The simulator is no slower.

## What failed

Checking a copy's bytes against its host's signature. After a refill the host does not know all of a segment's bytes.

## Attack

Run, on real processes (`replaced_keys_test`): while a host was off, every certificate and the authority's were renewed, and its key and a pool node's revoked. It then recovered its pool pages through a pool node that had lost its disk since, and the pool exposed its old disk. Once, with all three pool keys revoked, its current disk also kept every page. Expiry was not tried on processes, only by `KeySigning.*`.

Run, in the simulator, with four breaks: a forged slot stopped a running host ([N870](870-n870-a-forged-slot-stops-a-host.md)), a drain believed one node about two ([N871](871-n871-a-drain-believes-one-node.md)), and a node wrote its retirement into catalogs ([N872](872-n872-a-node-says-that-it-is-retired.md)). Those are fixed. Signatures of the real size can use up a small node's reserve ([N873](873-n873-signatures-take-the-reserve.md), open in part).

Read, with no break: mixed parts in a draft, replayed puts and refills, and a host that runs with another's certificate, which does not start. A counter or a catalog with a bad signature makes its node silent. Only a disk record counts as absent.

Read, and not shown. The promises now list these:

- `DISK_IS_OLD`, `lost_too` and a node's report of another's losses are believed from one peer. They can make a host's catalog unprovable, and retiring the liar does not undo that.
- A recovery reads a catalog's parts for as long as a node sends them, and checks the digest only then. So a liar can exhaust that host's memory.
- If a restore of etcd and a host's lost disk let an epoch be issued twice, what the host signed in the first run holds in the second.
- Invented `peers`, `witnessed`, `lacked_catalog`, `quorum_base`, terms and `superseded_by` only make others wait. Distant answers only keep a second copy from being made.
