# Versions

**Problem.** The encoding of records changed once while the disk format stayed at 1, and nothing noticed. Reading the registry's code showed two more faults: a record with one
unknown field failed to parse, which fails a whole list, and a compare-and-swap compared etcd's text with this build's own encoding. Two builds could not have shared a cluster.
The rules that came out of this are in [the formats](../docs/formats.md#versions). The options were weighed on paper.

## Records in etcd

| Option | |
|---|---|
| Binary Protocol Buffers | Keeps unknown fields for free, but only in a message that was read, and most writers build theirs afresh. Operators could no longer read etcd |
| One version for the whole cluster, in a key of its own | Needs an operator's step to end an upgrade, and a restored backup would take it back |
| **JSON with `version` and `min_version` in each record** | Chosen. One number could not say both "newer" and "too new to read" |

A writer copies the fields that it does not know from the text that it replaces. The swap of a disk's record first supposes that this build wrote the text, and reads it only after a conflict.
So the write that every node makes each second costs no more than before, except while a record has another build's fields.

Skipping unknown fields has two traps. The JSON parser also skips an unknown *enum value*, so a pool member in a new state would read as active: a new value must raise `min_version`.
And unknown fields let a stolen key store JSON of any depth, which overflows the stack of whoever prints it, so the depth is limited to 16.

## Messages

ALPN already refused another protocol, but offered only one, so raising it meant stopping the cluster. It now offers a range. An unknown error code was cut to 8 bits,
so 258 would have read as `not_found`, which a reader takes as proof that a node lacks a segment. It now reads as `unreachable`.

## Noticing a change

| Option | |
|---|---|
| Hash the source files | Fails on every comment and renaming, so people would learn to refresh it without thinking |
| Check in a whole disk, and read it | The best proof that old data is still read, but no old format is read yet, and it misses an added field |
| **Hash each schema's numbers and types, and a fixed sample of each binary layout** | Chosen |

`make fingerprints` only adds, so it cannot hide a change to an existing version. Packed pages are checked by unpacking fixed bytes, since what zstd writes depends on its release.

**What remains.** No two real releases have been run together, since there is only one. The tests play the later build with hand-made records and messages. Senders are not told which protocol version
was agreed, so an incompatible change takes two releases. The witness file and the guest's notes have no version of their own: the notes go with the hello's, and neither has a fingerprint of its contents.
