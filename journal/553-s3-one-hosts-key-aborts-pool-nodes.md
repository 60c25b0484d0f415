# S3: One host's key aborts pool nodes

## How it showed

A request of exactly 32 MiB aborted the pool node that relayed it. A catalog that had been grown to 36 MiB aborted every node that later had to copy it, again after each restart.

## Cause

A connection took a message that was too large for a broken invariant. Nothing bounded a request after its sender's fields had been added, nor one entry of a catalog.

## Fix

- A server refuses a request that would not fit a message once it is encoded again and relayed. It replaces an answer that is too large by an error. The connection stays.
- A pool node refuses a catalog with an entry or a head that is larger than any host makes, unknown fields included. A `static_assert` shows that every part and difference of the rest fits a message.
- A message that is still too large ends its connection, and not the process.

## Test

`CatalogLimits.*`, `Calling.WhatCouldNotBeRelayedOrAnsweredIsAnErrorThatKeepsTheConnection` and `TlsNetworkTest.AMessageThatIsTooLargeEndsOnlyItsConnection`. Each fails without the fix. The review's scripts `host_key_stops_pool` and `host_key_poisons_pool` no longer see the bug.

## Cost

Each request and reply is measured once more. A pool may have had at most 4,096 nodes in its life.

## What failed

Nothing.

## Attack

Not attacked yet.
