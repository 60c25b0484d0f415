# Reusing space in place

## The problem

Both durable tiers were logs: to reclaim the space of dead records, they copied the live ones elsewhere. [191](191-why-full-tiers-collapse.md) measured what that costs on nearly full tiers,
up to 11 bytes of NVM for each dirty byte, where the target is 2.5. On paper no log can meet that target under uniform overwrites, however it is tuned.

## Options

| Option | Result |
|---|---|
| A log, cleaned by copying. Built; 66a0b44 still has it | Wear rises steeply with fullness; see below |
| Size classes, as zsmalloc has (on paper) | Free lists take memory for every free slot, and a storm could no longer write in order |
| A pool node copies the live records itself (on paper) | It saves the network, and writes as much |
| **Fill the gaps between live records, in both tiers. Chosen** (6139715) | Wear hardly depends on fullness |

These are medians of nine drawn clusters in simulation, with uniform overwrites. `tests/fullness_chart.py` has the command, and [performance](689-figures-before-the-fixes.md#nearly-full-tiers) the chart.

| Full | 50% | 60% | 70% | 80% | 85% | 90% | 95% |
|---|---|---|---|---|---|---|---|
| Bytes for each dirty byte, log | 3.1 | 4.6 | 6.2 | 8.3 | 11.8 | 12.9 | 17.4 |
| In place | 1.8 | 2.0 | 2.3 | 2.5 | 2.6 | 2.7 | 2.8 |
| Stall in percent, log | 6.8 | 8.8 | 11.2 | 13.6 | 14.6 | 15.4 | 28.1 |
| In place | 6.3 | 7.9 | 10.0 | 12.8 | 13.8 | 16.0 | 17.4 |

Stall rises in both because a fuller cluster has more of its pages in the pool. The simulated disk charges for bytes and not for scattering them, which favours reuse in place.

## The design

**Local NVM.** The cleaner reads an extent, and opens the gaps between its live records. Only open extents have their gaps in memory. A gap starts at any byte, so it writes the neighbours' bytes in its first and last sector again,
after authenticating them. In a storm the demoter falls behind and empties whole extents, so those are written in order again.

**The pool.** A demotion first goes into the gaps of existing segments. That ends the rule that a segment never changes, so each refill has a generation, and a mask that makes a torn one harmless.
[The models](../lab/spec/README.md) list the rules.

**One budget.** A host keeps 15% of its own disk spare while the pool is roomy, and 4% when it is full. So free space moves to the tier where a page costs twice as much.

## On real processes

Single runs of b99aa04 on a quiet 32-core machine, with `tierswap bench workloads/NAME.toml`. The pager and the policy have changed since 191 too, so the stall is not this design's alone.

| | Mean stall | Bytes for each dirty byte | Before | Refused |
|---|---|---|---|---|
| `pingpong` | 1.00% | 2.44 | 2.2 | 0 |
| `squeezed` | 1.20% | 2.70 | 3.8 | 0 |
| `packed` | 0.74% | 1.33 | 3.8 to 6.1 | 0 |
| `packed` with four times the pool | 0.73% | 1.32 | | 0 |
| `uneven` | 10.7% | 1.86 | 11 | 0 |
| `packed-faults` | 3.4% | 1.63 | | 0 |

`squeezed` misses the target. It cleans and compacts only 0.01 bytes. The rest is demotion (0.87), and swap-outs with their metadata (1.82), of which a third are unchanged pages whose copy was dropped.
`uneven` ran while the machine's cores were short. Its faults from the pool had a p99 of 3.8 ms, and those of the first four 1.0 to 1.2 ms.

## What failed

| We had assumed | What happened | Now |
|---|---|---|
| Keeping swap-cache copies in the pool until it is 90% full would save `squeezed` some writes | 3.03 against 2.87, in one pair of runs on a busy machine, since compaction took over | Not kept |
| An open extent always gets closed in time | Gaps of 3,952 bytes kept extents open, and their garbage out of the cleaner's reach. A scripted test had overwrites refused | A record that fits no gap closes them all |
| A host whose need has shrunk leaves the pool as its pages are overwritten | Cold pages never are. One of 600 drawn scenarios at 85% made a guest wait 1.2 s | It takes them back (64327ac) |
| That would end the wait | It was still 1.06 s, because the host heard of the full pool a second late | It asks a small node every 150 ms, and the wait is 0.2 s |
| Taking pages back harms nobody | The simulator objected at once: such a page has one copy again | Only for another host's sake, and only from a whole pool. The check was loosened for that, after an independent review |
| A demotion of one extent is large enough | On tiny tiers its segment lost a quarter to rounding, and a backed quota was refused | At least 16 pool blocks |
| A copy that missed a refill finds out | A third copy still had its partner, and stayed for good | A replica query carries the generation |
| Writing a neighbour's bytes again is harmless | A start could write back a misread neighbour. And a torn move could leave both of its records unreadable, and lose the former | Edges have a checksum, and both records are kept |
| Scattered writes cost no more than their bytes | With `nvm_direct` each was a system call that waited for the device, and a host reached only 6,300 swap-outs a second | A commit's direct writes start together. In two pairs of runs on a busy machine, that gave 2.4 and 3.8 times the swap-outs |

## What is not known

- The two designs were compared on `surge` only later, in [346](346-three-questions-about-reuse.md).
- Three runs of one lopsided scenario with equal traffic wrote from 1.6 to 3.4 GiB, most when the machine was fastest. A quarter of that was compaction; [341](341-wear-on-full-tiers.md) found why it ran.
- A few seeds in 10,000 still end with a refusal, or a missing second copy, on pool nodes of under 2 MiB that faults have left full.
