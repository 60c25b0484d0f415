# Each host serves a JSON API on its own port

## The problem

A trial by an operator of a KVM fleet found nothing for a scheduler to call. It could run the command line with the operator's key, which can also retire any node,
or speak the nodes' internal protocol. Neither told it whether a VM would fit on a host.

## The options

| Option | Trouble |
|---|---|
| Document the internal protocol (on paper) | Every client would have to implement its framing and its pings, and we could no longer change them |
| gRPC (on paper) | A large library, with threads of its own, in a daemon that locks its memory |
| One server for the cluster (on paper) | Another node to run and to fail over. Admission is decided by each host anyway |
| HTTPS on a second port (on paper) | A second address for each host in its config, in `admin.toml`, in etcd and in the firewall |
| **JSON over HTTPS on the host's port. Chosen** | The listener must tell two protocols apart, which ALPN already does |

HTTP reuses the nodes' TLS connection without its framing, so both protocols share one handshake and its limits. Boost.Beast, which the project already uses, parses the requests.
A host no longer takes changes over the internal protocol, so the command line cannot drift from the API. That protocol keeps what only an operator needs: the detailed status, page maps and overrides.

## Room

Admission checks the journal, the index's memory and the pool, and a scheduler should not have to repeat that arithmetic. So a host searches, with admission's own functions, for
the largest VM that would pass. It takes 30 steps of a binary search. The pool nodes now report the largest reservation that an owner could have, with each credit.

We first meant to use the room that a credit already states. That is room for data, and counts the unused reservations of hosts that overbook as free, although they cannot be reserved again.
`tests/api_test.py` checks that a VM of `room_bytes` is admitted, and that one 5% larger is not.

## Whose key

Every hypervisor used to need the operator's key. It already holds its host's key, with which it could harm that host's VMs in any case, so the API accepts that key too.
A separate key for each hypervisor would have been one more file to copy, renew and revoke, and would have protected nothing.

## Where a drain is kept

In the host's journal, a drain would be lost with the disk, and each shard would need a copy. It is in the host's record in etcd instead, which costs nothing, since no VM is admitted
without etcd anyway. The host writes it, not the operator. So a scheduler needs no rights in etcd, and the answer can wait for an admission that is under way.

## Strictness

Unknown fields and parameters are refused. The usual advice is to ignore them, but then `DELETE ...?ID=` with the wrong spelling would remove whichever VM has the name.
For the same reason an unknown path is `invalid`, and `not_found` always means that the VM is gone.
