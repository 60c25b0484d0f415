# N1917: A limit on threads stops etcd's leader

Found by a model that looked for crashes and hangs, by reading. It was not reproduced.

## Cause

Before the leader sends its database, the peer proxy checks that on a new thread. At a limit on threads `std::async` throws, which would end the proxy, and etcd with it.

## Fix

The check then runs on the proxy's own thread.

## Test

None sets such a limit. `raft_gate_test` covers only the usual path.

## Cost

At that limit, the member's Raft messages wait for the check.
