# S3: One host's key aborts pool nodes

Found by the outside review.

## How it showed

A request of exactly 32 MiB aborted the pool node that relayed it. A catalog that had been grown to 36 MiB aborted every node that later had to copy it, again after each restart.

## Cause

A connection took a message that was too large for a broken invariant. Nothing bounded a request after its sender's fields had been added, nor one entry of a catalog.

## Fix

- A server refuses a request that would not fit a message once it is encoded again and relayed. It replaces an answer that is too large by an error. The connection stays.
- A pool node refuses a catalog with an entry or a head that is larger than any host makes, unknown fields included. A `static_assert` shows that every part and difference of the rest fits a message.
- A message that is still too large ends its connection, and not the process.

## Test

`CatalogLimits.*`, `Calling.WhatCouldNotBeRelayedOrAnsweredIsAnErrorThatKeepsTheConnection` and `TlsNetworkTest.AMessageThatIsTooLargeEndsOnlyItsConnection`. Each fails without the fix. The review's script `host_key_stops_pool` no longer sees the bug.

Its script `host_key_poisons_pool` no longer fits, for two reasons. It revokes the key of a host that it has killed, and `keys revoke` now fails until every node has confirmed ([S8](558-s8-a-revocation-undone.md)), so it breaks off there.
And it takes a node's report that part of a request has arrived ([C7](567-c7-a-slow-link-is-taken-for-dead.md)) for the answer, so it prints "done" for some of its requests.
When it skips those reports, all three requests are refused. When it goes on after the revocation, no pool node stops. `CatalogLimits.*` stands in for it.

## Cost

Each request and reply is measured once more. A pool may have had at most 4,096 nodes in its life.

## What failed

Nothing.

## Attack

Four more ways to stop a pool node with one key were shown in the simulator, and mended. Each made one commit larger than the log's free room. The tests are `Flooding.*`, and each fails without its fix.

- A host sent many manifests, or many first parts of catalogs, during one slow sync. Such a request now waits while the next commit is full.
- A host sent many refills with thousands of empty ranges. They wait in the same way.
- A pool node sent its commit counter with 20 MiB of unknown fields, which the peer put into its journal. Those are now dropped.

The fourth is [N672](672-n672-invented-hosts-fill-a-pool-nodes-journal.md), which was fixed later.

Run on real processes: about 4,400 random requests of every kind, with a host's and a pool node's key, to a pool node and to a host. Nothing aborted, and the pool node started again. One request of 30 MB with 15 million empty entries raised a pool node's peak memory by 1.4 GiB, and a host's by 0.8 GiB. That has since been mended as [N703](703-n703-a-message-costs-fifty-times-its-size.md).

Not tried: hostile replies. From reading, a pool node believed any number of hosts and members in a peer's lists. Since N672 each needs its own signature.
