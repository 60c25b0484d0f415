# 2725. Pacing the copies on a host's link

## The problem

[Fan-out](2721-fan-out-in-place-of-the-relay.md) puts both copies of a segment on the host's link at once. In the simulated storm that doubled the p99 of a grant, past its target of 10 ms, and `sim_storm_test` failed.
The simulator's link is first come, first served, as the queue of a network card or a switch may be. A real host's kernel also sends urgent packets first. A segment holds the simulated link for 5 ms, where a real one takes 0.7 at 25 Gbit/s.

## Options

Simulated, with that test's cluster and one seed. The five runs have no event, or a crash, a power loss, an addition or a drain.

| | Grant p99, ms | Swap-out p99.9, ms |
|---|---|---|
| The relay | 4.3 to 6.7 | 11 to 13.7 |
| Both copies at once | 9.2 to 10.9 | 18 to 35 |
| The second once the first has arrived | 4.7 to 5.5, but 10.6 in the power loss | 14 to 21 |
| The same, with no second copy if the first node is silent | The same | The same |
| **All of a host's copies take turns** | 5.0 to 6.1 | 13 to 16 |

The fourth row was a wrong guess at the power loss. A trace showed two uploads that overlapped, and three grants behind one's second copy and the other's first.
Giving urgent messages priority in the simulator would have weakened the check. One copy at a time on every link would limit a real host to one segment for each round trip.

## The choice

A ping follows each long copy, and its answer shows that the copy has arrived. From that the host knows the time of one copy, and keeps about 5 ms of them on the link. So a quick link still gets both at once. A copy counts for 10 ms at most, so that a silent node does not hold up the others.

## The host's thread

Fan-out had a second cost, which `bench intake` did not show, since each of its senders has a thread. A host had one thread for all its uploads. In `surge` that was 64 to 100% busy, and storming guests stalled more than before fan-out in all three pairs of runs (processes, quiet machine). A host with eight cores now has two.

## What it probably costs

With the pacer and two threads, `surge` stalled 47.7 and 47.3%, against 26 to 37% without them ([2840](2840-what-the-work-on-storms-and-the-pool-gains.md)). The threads were a fifth busy and the disk half idle, while guests waited for room. Those two runs had noisy processors and no control.
The pacer is the suspect. A copy's time includes its encryption and the node's queue, and not only the link, so on real processes it may allow one copy at a time. That has not been confirmed. Run two threads without it, and then the relay, in turn with ce7bcd44.
