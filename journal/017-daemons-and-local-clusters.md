# Crash-only daemons, and clusters that share a machine

## Stopping

An orderly shutdown would be a second way to end, used on every upgrade and tested less than the first. Nothing acknowledged depends
on one, so there is none: SIGTERM ends a daemon as SIGKILL does. A cluster of 111 processes stops in 1.4 s.

A successor must not touch a guest while its predecessor might still run. We use a POSIX record lock, not `flock`. Both last until
the process has gone, but only the first tells who holds it. That gives the second daemon a pid to name in its error, and lets `up` stop a node
that someone else restarted. It also stays with the process that becomes etcd, and is not shared with the minder that it forks.

## Ports

Binding port 0 and letting go is the usual way to find a free port, and is wrong here twice over. The port comes from the range that
outgoing connections use, so one of them may sit on it when a killed node wants it back; and while a node is down, another cluster that
starts finds its port free. So `up` draws ports from below that range, and for as long as it lives holds an abstract Unix socket named after each.
Lock files would do too, but would need cleaning up, and know nothing of network namespaces. This was decided on paper.

## A VM's record

A name must be unique in the cluster, and a host must list its own VMs without reading 12,000. With one key for each VM, keyed by name, it
cannot; keyed by owner, names are not unique. A transaction over two keys would widen the seam, and the simulator with it. Instead the
key by name alone decides, and an index by owner is written before it and erased after it. The index may name too many VMs, never too few.

## Measured

100 hosts, 8 pool nodes and 3 etcd members on one 32-core machine whose load average was 60 to 80 from other work:

| | |
|---|---|
| `up`, until every node serves | 12 s |
| `status` | 0.9 to 1.2 s |
| `status` with a host, a pool node and an etcd member paused | 1.55 s; it gives up at 1.5 s |
| Idle CPU, in cores | 0.37 for all hosts, 0.18 for the pool, 0.59 for etcd |

etcd's share comes from each node reading its record every second. It grows with the number of nodes, and was not measured at 400 hosts.
