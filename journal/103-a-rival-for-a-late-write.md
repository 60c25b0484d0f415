# A rival for a late write

## The problem

Two findings had one cause: a host gave up a write to the pool when, and only when, one of its two nodes had been silent for 0.25 to 0.85 s.

**That is too late for a dead node.** In the simulated storm every overwrite of a pool page waited that long on the hosts whose catalog the node kept, and
uploads sent to it held up the cleaner. The swap-outs' p99.9 was 58, 77 and 126 ms in three runs, against 4 ms before the loss.

**It is too soon for a slow one.** With [the new hold](102-slow-is-not-full.md), `storm.toml` on a machine that others also loaded still refused 200,000 writes. A log of the reasons
showed some 1,000 uploads abandoned every 10 s, nearly all for silence. The nodes stored each of them all the same, and its retries, until puts took over 10 s.

## Options

| Option | Verdict |
|---|---|
| Call a node silent sooner (on paper) | Makes the second finding worse |
| Keep the catalog on three nodes, and wait for two (on paper) | Half as many writes again, always, and nothing for uploads |
| No new upload to a node that owes an answer (on paper) | Ends the pile-up, but each abandoned upload is still wasted |
| **Try elsewhere once a write is later than usual, and let the first try go on** | Needs no verdict on the node |

"Usual" is the `Patience` that reads have, from 20 ms up. Of an upload's attempts the first to end well wins, and the losers are dropped when they end. Until then they count against
their nodes, which steers new uploads away from a dead one. A catalog has no rival, since only one may be under way: the next goes whole to two other nodes, and each timeout about doubles the patience.

| Simulated, 110 hosts, a node loses power; ms | Before | After |
|---|---|---|
| Storming VMs' swap-outs, p99.9 / max | 11.9 / 430 | 5.5 / 172 |
| Calm VMs on their hosts, max | 262 | 8.0 |
| Bystanders, max | 330 | 3.5 |

The 172 ms were probably uploads whose rival went to the dead node too, as the only one with credit left. Nodes that are late now come last (`f152087`), and at 120 hosts the worst went from 230 to 33 ms.

Before that, the p99.9 at 400 hosts was suddenly 1.2 s, and we blamed a flood of rivals. Turning them off changed nothing. The cleaner had meanwhile begun to demote only a quarter of an extent, which here is a quarter of a pool
block, and the padding had filled the pool (`1bfcb0d`).

[docs/scale.md](689-figures-before-the-fixes.md#in-simulation) has 400 and 1,000 hosts. The price is that a stall of a pool node's disk makes its hosts send some segments twice, and whole catalogs. We did not count those.

## One late answer

[056](056-an-overloaded-pool.md) left a wait of 1.24 s unexplained. A single answer that took a second set a reader's patience to its limit of 1 s, so the next read sat that long on one holder before it asked
the other. That fits, but we could not repeat the run, so it is not proved. An answer now counts for at most twice the present patience, and the limit is 0.5 s.

## The run of 1,000 hosts

It was once given up after 25 minutes in its final reading. Alone on a core, the same program finishes in 12 min 41 s, against 3 min 50 s for 400 hosts, and no function has more than a tenth of
the reading. We found nothing to cure, and suppose that the first try shared its machine.
