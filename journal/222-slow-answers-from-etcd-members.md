# A member that catches up waits longer for slow answers

## The problem

The [campaign](221-a-campaign-against-etcd.md) failed on an overloaded machine. We reproduced that with six campaigns and 16 busy loops on two cores.
In seed 13, four of five members were serving. The fifth logged "waiting to hear from" each of them, and was still waiting after 120 s.

It asked all four at once, and gave them one second. Each query needs a TLS handshake, and the four took longer than that.
A timeout closes the connection, so the next attempt began with four more handshakes. The member could stay out for as long as the load lasted, and one more fault would then have cost the quorum.

## Options

| Option | Result |
|---|---|
| A longer fixed timeout (on paper) | A member that hangs would add all of it to every start, and a still slower machine would fail in the same way |
| The `AdaptiveTimeout` of pool reads (on paper) | It learns from answers, and here there are none |
| **Begin with 1 s, and double after each attempt that took that long, up to 16 s. Chosen** | A start beside a hung member takes no longer than before. After a long wait for a hung member, news from the others can be up to 16 s late |

The timeout has no part in safety: a member that has not answered is never taken to lack anything.
Attempts can now outlast the 5 s after which etcd closes an idle peer connection, so each query has a new one.

## Measured

The same seeds of nine rounds, under the load described above. The first round is the slowest.

| Members, seed | Seconds to heal in the first round, before | After |
|---|---|---|
| 3, 11 | 15 | 15 |
| 3, 12 | 11 | 19 |
| 5, 11 | 68 | 15 |
| 5, 12 | 21 | 31 |
| 5, 13 | Over 120 | 25 |
| 5, 14 | 94 | 23 |

`SlowAnswers` in `tests/etcd_availability_test.py` needs no load. It lets the member and its peers run in turns, so that a query takes 1.4 s. The earlier build never catches up in it.

## What remains

Hosts, pool nodes and commands still give a read from etcd a fixed second, and `tierswap status` has 1.5 s for all of its questions.
When we left a whole cluster about a hundredth of a core, `tierswap up` never saw it ready. Running guests do not depend on those reads.
