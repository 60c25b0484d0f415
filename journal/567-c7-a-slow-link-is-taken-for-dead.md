# C7: A slow link is taken for a dead one

## How it showed

An outside review limited a host's link to 50 Mbit/s, and those of the pool nodes to 10 Mbit/s. Writes were refused beside an empty pool, and a repair never ended.

## Cause

A ping waited behind a segment. The caller took the node for silent, gave up its calls or its connection, and sent the segment again.

## Fix

A connection now tells when part of a message has arrived. A caller counts that as an answer to its ping, and a server sends an empty reply for it. A dead node is noticed as soon as before. The simulated network does the same when a sender's bandwidth is limited.

## Test

`Calling.ALongRequestOnASlowLinkIsNotSilence` and `Calling.NorIsASlowReply` failed without the fix. `TlsNetworkTest.TellsOfALongMessageBeforeItIsWhole` covers real connections.
The review's `slow_link.py upload` now passes. `slow_link.py repair` still fails.

## Cost

At most 20 empty replies a second on a connection that carries long requests. A single call still ends after 10 s, so a link must carry a segment in that time.

## What failed

Nothing.

## Attack

Not attacked yet.
