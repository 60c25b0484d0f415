# What `pool rm` may claim

## The problem

The command made two claims that nobody had checked.

| Claim | What was wrong | How it showed |
|---|---|---|
| A running node can go, since each of its segments has a partner | Nobody had read the partners' copies | Four blocks of one node were zeroed, and another node was retired with `--force`. The command said that no page lacked a copy, and 7 were lost ([L7](bugs/527-l7-a-partner-that-has-just-gone-silent.md)) |
| So many bytes have no copy on a running node | The figure came from inventories that were up to 15 s old | After a drain it announced a loss of 8.1 MiB where there was none. After a `pool add` it named 5.3 MiB of 8.3 ([N856](bugs/856-n856-pool-rm-reports-from-an-old-inventory.md)) |

It also took a node for dead while that replayed its journal, because the node did not listen yet.

## A running node

| Option | For | Against |
|---|---|---|
| Refuse every running node: drain it or stop it | It removes code | Where there is no room for a drain, the operator stops the node, and loses the same pages. It breaks a documented use |
| Have the partners scrub their whole disks | No new query | Seven disks are read in place of one disk's worth, and the node must keep the state of a pass |
| **Verify each of the node's segments, as a drain does before it gives one up** | The query exists. A partner that finds damage mends it from the node, which still runs | It takes as long as reading the node |

The command asks for 16 segments at a time, with a cursor, so the node keeps no state and an interrupted command leaves nothing behind. A segment passes if one other node has just read the same good records, bypassing its cache.
Otherwise the command is refused. The check that every partner still answers comes before and after, so the retirement still follows the last answer at once.
On paper, 6 TiB at 1 GB/s takes two hours. That was not measured.

A record that is bad on both nodes does not hold the command up. That is how an operator ends a drain which waits for one.

## A dead node

Its partners' copies can no longer be mended from it, so reading them would save no page, and the command does not. It says that they were not read, and what that risks. So does the help of `--force`.

| Option | For | Against |
|---|---|---|
| Hosts take an inventory when a link goes down | The command need not wait | More messages in every fault. A node that leaves, or a link that flaps, each needs a rule of its own |
| The command asks each host for an inventory | It takes a second | A new request, through the host's control thread to its shard |
| **The command waits for the inventories that hosts take anyway** | One field in the status | Up to 15 s more |

A host reports the age of its oldest inventory among the nodes that answer it. Its figure counts once all of those began after the set of silent pool nodes last changed.
After 20 s, or for a host of 0.1.0, the command says that this host cannot tell. A host with nothing in the pool is not waited for. Only the last option was built.

An inventory lists names, not generations. So a copy that has missed a refill counts, like one with unnoticed damage.

## A node that replays its journal

It now listens first, and answers that it is starting. Hosts and peers already take that answer for down. A paused node, or one that the operator cannot reach, still passes for dead: `--force` is the operator's word that it is.

## Tests

`ForcedRemoval` and `RiskOfADeadNode`, in the simulator. Six of the seven fail without their change. The seventh shows that a page which is bad in both copies does not prevent a removal.
`retirement_test.DeathJustAfterADrain` now passes on real processes.
