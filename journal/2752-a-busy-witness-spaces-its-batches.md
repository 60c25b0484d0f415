# 2752. A busy witness spaces its batches

## The problem

Each commit of a swap disk sends a record to four witnesses. A host has one record in flight to each, and puts all later commits into the next. With quick witnesses that is 1,660 records a second.
With 400 hosts on eight nodes, each node is a witness for 200, so it is offered over 300,000 a second (paper). Only saturation makes hosts batch, and a saturated node's reads wait too.

## Options

| Option | |
|---|---|
| A host waits between its records | Rejected: it cannot know how many others there are, so a lone writer would pay too |
| The witness delays each answer on its own | Not built: it bounds the records as well, but with a write of the log for every one or two of them |
| **The record log waits 50 µs for each record of its last batch before it writes the next** | Chosen |

A node then takes 20,000 records a second at most, and 200 busy hosts have a round every 10 ms. A wait of 200 µs or less is skipped, so four writers or fewer never meet it. A record is acknowledged only when it is durable, as before.

## What it gains and costs

| | Before | After |
|---|---|---|
| **64 hosts that write without a pause, on a disk that syncs in 50 µs** (simulation) | | |
| Records a second at the witness | 225,000 | About 20,000 |
| **48 hosts on four nodes that share a disk** (processes, quiet machine, one pair, in this order) | | |
| Records a second, a host; cores a node | 939; 2.38 | 869; 2.25 |
| Write p50; p99 | 12; 178 ms | 13; 335 ms |
| **400 hosts at half of their load, on separate machines** ([2753](2753-four-hundred-hosts-on-eight-nodes.md); one run each, and the second has repair's window too) | | |
| Records a second, a host | 292 | 246 |
| Cores a node | 2.73 | 2.58 |
| Read p50; write p50 | 13.7; 29.9 ms | 10.6; 32.5 ms |

**On real processes it has gained only 5% of a node's cores so far.** A slow disk or a round trip of 10 ms makes hosts batch anyway, so those nodes took 10,000 to 15,000 records a second, and met the wait only in bursts. It is for NVM and a fast network, which only the simulator has here.
The doubled p99 on one machine is unexplained. That disk pauses after heavy writing, the spaced run came second, and its read p99 doubled too.
