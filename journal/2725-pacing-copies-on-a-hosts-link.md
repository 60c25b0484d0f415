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

## The first pacer held storms back

With the pacer and two threads, `surge` stalled 47.7 and 47.3%, against 26 to 37% without them ([2840](2840-what-the-work-on-storms-and-the-pool-gains.md)). The threads were a fifth busy and the disk half idle, while guests waited for room for 29 to 35 points.
Three builds then ran in turn, in this order (processes, 32 cores). The last column is how long the machine's processors waited for real ones.

| `surge` | Storming guests' stall, % | Waits for room; for a frame, points | The host's; the pool's processor time, s | Waited, s |
|---|---|---|---|---|
| Fan-out on two threads, no pacer | 8.1 | 1.9; 4.1 | 167; 46 | 2 |
| The relay | 26.0 | 5.4; 15.5 | 133; 59 | 1 |
| ce7bcd44 | 26.0 | 2.2; 18.3 | 141; 56 | 2 |
| The relay | 17.2 | 2.0; 11.5 | 155; 68 | 19 |
| Fan-out on two threads, no pacer | 43.6 | 4.8; 19.4 | 151; 31 | 166 |

So the waits for room came from the pacer, and fan-out does not lose to the relay. The waits for a frame are [the disk's](2901-what-a-storms-tail-waits-for.md), and swamp any smaller difference.

The pacer's ping followed the copy on its own connection. So it also waited for that copy to be encrypted and decrypted, which is no time on the link, and the host never had more than one or two under way.

| Remedy | |
|---|---|
| Remove the pacer | The simulated grant p99 is over 10 ms again |
| Go back to the relay | A node needs 60% more processor time for a byte, and the nodes are what a storm runs out of |
| **Ping on the connection that grants and faults use** | Chosen. It times just the wait that the pacer is there to bound. On a link that is first come, first served, that is the copy's time, and where short messages pass, it is nothing |

With the pool's files in memory, which takes the disk out of it, one run each:

| | Storming guests' stall, % | Waits for room, points | Each `bulk` thread runs, % |
|---|---|---|---|
| The ping on the copy's connection | 23 | 18.2 | 27 |
| On the urgent one, with that day's other changes | **0.6** | Under 0.1 | 55 |

The pacer's unit tests give it the urgent connection themselves, so none of them would notice this mistake in its caller. Only a benchmark does.

### A test that the change upset

`ThirdRecord.ThirdNodesExposeTheOldDiskWithoutEtcd` then failed in one case of nine: the host served, where the test demands that it wait. Every page that it returned was right.
My first guess was that the root's second swap, which names the new catalog, had been lost with the host's power. Waiting for that swap changed nothing. The recovery's evidence then showed a third node with the last catalog, which it had copied from the pair just in time.
Each case now runs twice: as before, serving no stale page, and with the third nodes cut off, waiting. In the second, it may be etcd's record and not a third node's that exposes the old disk.
