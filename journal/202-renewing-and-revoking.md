# Certificates and revocations travel through etcd, and TLS contexts follow their files

## The problem

Every certificate lasted ten years, nothing warned of its end, and none could be revoked. All of a cluster's certificates and its authority's would have expired in the same second.
A trial by an operator of a KVM fleet named this as a reason not to deploy. A restart of a host daemon pauses its guests, so a remedy should not need one.

## Getting a change to the nodes

| Option | Trouble |
|---|---|
| The operator copies files to every machine (on paper) | A stolen key works until the last of 400 copies is done, and on a machine that was down it works for good |
| The command calls each node (on paper) | The same for a node that is down. Members have no call for it |
| Short lives, and nodes that renew themselves (on paper) | The authority's key must be online, and an outage of it ends in an outage of swap |
| **The command writes to etcd, and each node polls. Chosen** | Two reads from each node every 5 s: 165 a second at Kestrel, on paper, beside about 1,100 calls for commit counters |

A renewal keeps the key, so all that travels is public and signed by the authority. A node therefore need not trust etcd. It takes a certificate only for its own key, and only
if that is no older than the one it has. It takes a revocation list only if that is a superset of its own, so a restored etcd or an operator's stale folder takes nothing back.
A stolen key cannot be replaced this way, since the thief could fetch the new one. That key is copied by hand.

The node writes what it takes to its files, and each TLS context looks at those files at most once a second. So copying a file by hand works just as well,
a restart needs no etcd, and etcd itself, which reads its peer certificate and list for each connection, follows too. A signal to reload would have needed a sender on every machine.

## Three simpler designs that would not do

- **A check in the handshake is not enough.** Connections between nodes last for months, and a thief's would too. Each connection now asks again whenever bytes arrive.
  While nothing is revoked, that costs one reading of the clock.
- **Revoking the present certificate is not enough.** After a renewal the earlier one is still valid, and for the same key. `keys/renewed` lists the earlier serial numbers.
- **OpenSSL cannot check the list for us.** It refuses every certificate once the list is past its date, which turns a forgotten chore into an outage. The nodes check the signature and ignore the dates.

## Warnings

`tierswap status` reads each node's expiry from the handshake that it makes anyway. That covers the etcd members, which have no status call, and reports the certificate that
is really in use, not the one on a disk.

## What is left

etcd reads the authority's certificate only when it starts, and does not close its open connections to a member that is revoked. The runbook has the operator restart the members in turn.
The authority's own key and a host's secret cannot be replaced.
