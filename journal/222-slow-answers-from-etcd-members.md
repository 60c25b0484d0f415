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

## Other failures under load

We ran the audit beside other work that kept 32 cores busy and made a sync take 50 to 250 ms. No check of a promise failed, but some scenarios ran out of time.

| Failure | Cause | Change |
|---|---|---|
| `many_disks` did not read 4,096 pages in 120 s | Each read of a lost page listed the pool's members in etcd by itself | Such reads share a listing. 360 of them make 30 calls to etcd, where they made 737 |
| `vm add` failed while a sole member paused for 2 s | A read gave up after one second, to try a next member that does not exist | A sole member gets 3 s, as three members do together |
| Four scenarios did not push a VM into the pool in 120 s | The disk allowed only 30 to 50 writes a second in three of them, and 100 to 330 in the fourth | None. They pass where a sync takes a millisecond |

`without_etcd` had failed once on such a machine, and its logs were lost. It passed four times on the earlier build beside 16 or 40 busy loops on two cores, so we do not know the cause.
It makes a member catch up four times, so the fault above is likely. But it also writes 4,096 pages within 120 s, which that disk only just allowed.

## What remains

Hosts, pool nodes and commands still give a read a fixed second on each of several members, and `tierswap status` has 1.5 s for all of its questions.
With two clusters and 30 busy loops on one core, the status called the members down, and `without_etcd` failed before its first fault. Running guests do not depend on those reads.
