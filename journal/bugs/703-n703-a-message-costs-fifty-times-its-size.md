# N703: A message costs fifty times its size

Found by a developer who followed up a suspicion of the outside review.

## How it showed

An outside review sent one request of 30 MiB, made of 15 million empty entries. It raised a pool node's peak memory by 1.4 GiB. A reply could do the same to a host.

## Cause

Only a message's encoded size was bounded, and only that counted against its sender's 128 MiB in progress.

## Fix

A node first walks the encoding, and adds up what its fields will take (`src/rpc/parsing.h`). If that is over 64 MiB more than its size, it closes the connection, as it does for a malformed message.
A request in progress counts with that sum. A host drops at most 65,536 segments with one request.

## Test

`Calling.ARequestOfMillionsOfEmptyEntriesIsNotParsed` and `Calling.RequestsInProgressCountByTheMemoryThatTheyTake`, which fail without the fix, and `Parsing.*`. The review left no script.

## Cost

Each message is walked twice. The data of a segment is skipped.

## What failed

Nothing.

## Attack

Read only. The one path that parses without the walk is a host's direct read, whose messages have at most 16 KiB. The bound is for one message: a recovery still adds up a catalog's parts without one ([S2](552-s2-one-pool-key-harms-any-host.md#attack)).
