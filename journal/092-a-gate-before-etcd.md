# A gate before etcd

## The problem

Any certificate of the cluster could write any key and remove members ([entry 076](076-who-may-write-etcd.md)). With host/1's key,
`tests/stolen_key_test.py` forged host/0's disk record, and etcd said 200. A host takes such a record to mean that its disk is old, and gives up its local pages.

## Options (the first was tried in entry 076, and only the last was built)

| Option | Trouble |
|---|---|
| etcd's roles, by certificate name | The JSON gateway cannot carry them |
| Its roles, over gRPC or with passwords | Users live in etcd, so somebody must make them for each new node, and again when etcd has lost every disk. A role covers a range of keys, so `vms/` would stay open to all hosts |
| Each record signed by its owner | Stops forgery, but not erasure, the replay of an old record, or the removal of a member. Existing records have no signature |
| **The minder takes the client port, and judges each request** | One more hop, and a parser that faces every node |

A process already stood beside each etcd, and nodes make only two kinds of request: a read, and a swap of one key. So etcd now listens on a socket in its private
runtime folder. The minder checks the caller's certificate, and relays an operator or a member unread, so `etcdctl` still works. Anyone else's request must be
exactly one that our own client could have made, and is written afresh, so that two JSON parsers cannot read it differently.

`registry/rights.cc` then decides from the change alone. A swap names the value that it replaces, and so even `vms/NAME` can be kept to its host. A record must also
bear its own key's name: otherwise pool/1 could write, under its own key, that pool/2 has left. There is nothing to set up, and no new key or setting. A cluster made by the
previous build was upgraded one member at a time, and its old hosts went on admitting VMs.

## Measured

Admitting 3,000 VMs on 100 hosts: `storm.toml`, cut to 2 s and with smaller pool nodes, by `bench --guests nbd`, alternately on one eight-core machine.

| | Seconds |
|---|---|
| Before | 3.2, 3.4, 3.8 |
| With the gate | 2.8, 3.3, 3.4 |

The hop costs nothing that we can see. Perhaps it is paid for by etcd's gateway no longer speaking TLS to etcd itself. A minder is 19 MB resident.
The screen's fuzzer tried 283,955 inputs in a minute, and found nothing.

## Wrong guesses

We took it that etcd would replace a socket left by its last run. It exits instead, and no member could restart. The socket is now removed first.

A minder that died used to go unnoticed, with its member voting unnoted. Now the member would be unreachable as well, so the kernel kills etcd when the minder's pipe closes.

## Left open

Every node may read every record. Nothing limits how much a node writes under its own keys, or how often it calls. A member's key is trusted in full: it could
speak Raft anyway.
