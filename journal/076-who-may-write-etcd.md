# Who may write etcd

etcd admits any certificate of the cluster, to every key. So a host that was broken into could forge another's disk record.
That host stops, takes its disk for an old one, and gives up its local pages. Each key has one rightful writer, so roles looked like an easy cure.

**Roles by certificate name.** Tried on Debian's etcd 3.4.23, with a user `host/0` allowed one prefix, and authentication on.

| Client, with host/0's certificate | Own prefix | Another |
|---|---|---|
| `etcdctl`, over gRPC | written | permission denied |
| The JSON gateway, which we use | HTTP 400 | not tried |

The gateway is a proxy inside etcd, and cannot pass a caller's name on. With authentication on it refuses any certificate that has a
common name: "CommonName of client sending a request against gateway will be ignored". So this does not work.

**What would, on paper.** Speak gRPC, which brings a large library and its threads into every daemon. Or give each node a
second, nameless certificate and a password, and keep its token fresh. Both need roles to be made when etcd is founded, again
after it has lost every disk, and for each new node; today running nodes refill an empty etcd with no operator's help. `vms/NAME`
would also have to stay open to all hosts, since that is how names are kept unique.

**Chosen:** neither, at the time. [Entry 092](092-a-gate-before-etcd.md) has since closed the gap, without roles.

## The metrics port

It is plain HTTP: on loopback under `up`, and on the node's own address after `init`, since Prometheus scrapes from elsewhere. We fetched
every node's page. A host's labels are `shard`, `tier`, `cause` and `le`, and a pool node has none. etcd's port answered 404 to its
key API and its profiler. VM names appear only with `vm_metrics`, which a test checks. It stays as it is.
