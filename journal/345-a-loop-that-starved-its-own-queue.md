# A loop that starved its own queue

## The problem

One host of `servers` at 2x, with `nvm_direct`, refused swap-outs and frees in the benchmark's final check, when thirty guests read all their memory as fast as they can. The pool was nearly empty, and all its nodes were well.
No simulated run could have shown this, because the cause is in the real event loop.

## How we found it

The error said that the pool could not be reached. A log of each catalog's fate showed them timing out on all four nodes, and then nothing for 12 s. Yet the timers of the waiting writes fired to the tenth of a second.
So the loop ran, and only *posted* callbacks were late. The answers on bulk connections are posted, so that demand reads can pass them.

Between posted callbacks the loop looks for input every 20 µs, and handles up to 32 events. It counted those 20 µs from before the look. Once the input took longer than that, exactly one callback ran between two looks.
Thirty fault threads supply endless input, and each of the thousands of callbacks in the queue then waited for a whole round of it.

We had first suspected the quota, and then a catalog's timeout that grew too slowly. The log ruled out both.

## The fix

Posted callbacks now get as long as the last look took (508f57d). Taking fewer events in each look would only have scaled the same queue down.

| Runs in turn, on five cores | Refused |
|---|---|
| Before | 39, 3,789, 20 |
| After | 0, 0, 0 |

A unit test counts the events that are handled while 1,000 callbacks wait. There were 32,033.
