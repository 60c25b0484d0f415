# 301 The fault thread reads from the pool itself

## The problem

A fault from the pool cost several times a local one. It woke four threads in turn: the host's loop, the pool node's loop, the host's loop again, and the guest on a core that had gone idle.
The host's loop avoided two of those by busy polling, but a fault still queued behind whatever else that loop was doing.

## What we built

The fault thread borrows a connection to a node that holds the segment, sends the read, and sleeps on the socket. Two wake-ups are left, the node's and its own, and the guest resumes on the same core.
It makes three system calls for the read, and the node makes about nine, most of them while it waits out the added latency.

This is only a shortcut. The record must authenticate as the version that was looked up, as on any other path. If no connection is free, no answer comes within 1 ms, or the answer is wrong, the loop takes the fault, with its hedging and retries.
A node that keeps timing out is skipped more and more often. Connections are opened only after a fault has wanted one, and are closed whenever the loop's own connection to that node changes.

The price is that the guest's other faults wait meanwhile, for up to 1 ms. Faults that arrive together are sent together.

## Figures

On 32 idle cores, one run each. The first pair of columns is a shortened `servers`, and the second is `tiers/pool`, where one guest reads from four otherwise idle nodes.

| | Pool faults, p50 / p99, µs | Daemons' CPU, s | Guest's waits, p50 / p99, µs | CPU, s |
|---|---|---|---|---|
| Through the loop, which polls | 274 / 1,631 | 40 | 251 / 579 | 8 |
| **On the fault thread** | 325 / 841 | 36 | 282 / 613 | 4 |
| The same, and it polls for 200 µs | Disturbed by other tenants | | 224 / 579 | 5 |
| The same, and the nodes poll | Disturbed by other tenants | 98 | 211 / 387 | 24 |
| Both poll | 205 / 487 | 110 | 154 / 355 | 24 |

The first row's pool faults leave out the guest's wake-up on another core, which the second row does not have. Stall in `servers` was 1.78%, 1.66% and, with both polling, 1.70%: within the noise, since only one demand swap-in of eighteen went to the pool.

On 8 cores, `tiers/pool-busy` keeps the host's loop busy with moves. Its guests' p99 fell from 1.5 to 0.43 ms, and their stall from 20% to 16%. That comparison also includes [journal 300](300-threads-for-a-pool-node.md) and a new policy.

## The choice, and two wrong guesses

**We expected the median to fall, and it did not.** The gain is in the tail and in CPU. A trace of one read on 8 cores shows why: of about 170 µs, the two wake-ups took 40, the two sends 40, the added latency 10,
and most of the rest was ordinary work on cores whose caches had gone cold. Between two threads that never sleep, the same round trip takes 33 µs. A node of Kestrel's serves tens of thousands of reads a second, and so should be nearer to that.

**We expected polling to pay** (`c42b0a9` and `d70bd28`, removed in `3e46893`). In these runs a node polled for 20 ms after each read; the 1 ms of those commits gained nothing. It pays on idle cores, at three times the CPU. On 8 cores, nodes that polled raised the stall of one host of `servers` from 1.2% to 2.1%,
and a fault thread that polled made the median worse, 194 µs against 154, probably because the node was woken on its core. So neither polls.
