# One way to retry, and one adaptive timeout

## The problem

About thirty loops repeated a failed request, each in its own way. Some added jitter and some did not. Two backed off, with different formulas. Five kept a deadline by hand, and three counted attempts.
A reader had to work out each loop to learn when it gives up. There were also two estimators for a timeout that follows the load: one for hedged requests, and one for pings.

## Retries

| Option | Trouble |
|---|---|
| A function `retry(policy, attempt)` that takes the attempt as a lambda | Most loops do more than repeat one call. They report what they wait for, watch for an operator's order, or keep partial results. A coroutine lambda that captures can also outlive its captures |
| Retries inside `Peer` and the etcd client | Only the caller knows whether a request may be sent twice |
| **A small object, `Retry`, that paces a loop which the caller writes. Chosen** | The caller must remember to ask `is_exhausted()` |

The first two were judged on paper. A `RetryPolicy` holds the delay, its growth, and the limits on attempts and on time. The policies stand in each layer's `tuning.h`.
Every delay is now jittered, which changes the simulator's fingerprint. Loops that run for ever at an interval, such as the scrubber, are not retries and are unchanged. Nor is a compare-and-swap that reads again at once after a conflict. A refusal of a write is a promise, so it stays with `NoProgressTimer`.

## The ping timeout

A ping used to time out after four times the slowest ping of the last 5 s. It now uses `AdaptiveTimeout`, as hedged requests do, with the same bounds of 150 and 750 ms.
We feared that a mean would take a starved node for dead more often than a maximum does.

`tierswap sim storm` could not tell: six storms, up to four times Kestrel's intensity, gave the same figures with both, because no ping was slow enough to matter.
So we paused a simulated node 2,000 times, for exponentially distributed times, and counted how often its caller took it for dead.

| Mean pause | Slowest recent ping | `AdaptiveTimeout` |
|---|---|---|
| 60 ms | 2 | 8 |
| 120 ms | 9 | 6 |
| 240 ms | 30 | 27 |

The new one is worse for short pauses and the same for long ones. A false alarm costs one repeated upload, and four in a thousand pauses do not justify a second estimator.
