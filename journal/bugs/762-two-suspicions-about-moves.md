# Two suspicions about moves that are no bugs

An outside review read both in the code, and showed neither.

## A page goes from two copies to one although nobody wrote it

A pool page that is read often is promoted to local NVM, and a host takes pages back when another host needs their room. Such a page then has one copy, and is lost with its host's disk.

The brief asks for exactly these moves: hot pages are to stay close, and no tier may overflow. It promises that an acknowledged page is durable on NVM, and that *pool pages* are on two nodes. The number of copies belongs to the tier, and a guest never knows the tier.
A page that has moved is a local page like any other, and both pool copies stay until its local one is durable. Keeping them longer would take the pool's room for good, which is what taking back must free.
So nothing was changed, except that [the promises](../688-recovery-in-release-0-1-0.md#not-promised) now say it.

## Three offloads are safe only if they are never cancelled

`live_by_headers`, `are_authentic` and `Uploader::upload` let a worker thread read memory that their coroutine owns. Destroying that coroutine meanwhile would be a use after free.

Their only callers are the cleaner, the demoter and the compactor, in tasks of their own member scopes. None of those tasks is raced against a timer or held by a local scope, and `gather` waits for all of its tasks. So they end only with the shard.
A host daemon never destroys its shard: nothing stops the shard's loop, and the process ends by `_exit` or a signal. The simulator does destroy shards, but a killed process runs no more of its jobs.
This was shown by reading every caller.
