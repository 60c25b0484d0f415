# N2501: A command gives up after one standstill

## How it showed

On a crowded machine, a plain `vm add` in the set-up of `thin_vm_test` ended with "cannot reach host/0: no answer in time". The host ran. Stopping the command for 4 s while it connects gives the same message.
Stopping a daemon for 8 s failed most commands.

## Cause

One attempt had the same 3 s as the whole retry, so there never was a second. [Entry 469](../469-the-long-checks-run-whole.md) had added a second attempt to two commands, each by itself.

## Options

These were weighed on paper.

| Option | Verdict |
|---|---|
| Longer timeouts | A longer standstill still counts against the node, and a paused etcd member delays every command |
| A least number of attempts | The right number depends on each timeout, and `status` would still blame the nodes for its own standstill |
| A clock for the loop that skips standstills | It adds a branch to the daemons' clock, and misses the handshake's timers, which are Asio's |
| One class that says when a command gives up | Chosen |

## Fix

`Patience` (`io/patience.h`) ticks every 100 ms. A gap of over 500 ms does not count, and the wait then begins anew, five times at most. A status poll is repeated in the same case.
Once an attempt has taken 500 ms to fail, the node may be standing still, and gets 12 s. A node that refuses at once is down, and costs no more time than before.

Calls to hosts' APIs, to nodes and to etcd all go through it. A command waits for a silent etcd only once. A change is repeated only if it was never sent, or if the host has answered `unavailable`, as the API allows.

## Cost

Beside a host or an etcd that stays silent, a command fails after 12 to 15 s, where it took 3 to 6. `keys publish` took 29 s beside a paused etcd, since it opens a client for each step (processes, one run). `status` and `top` do not wait.

## What failed

The first version repeated a change with its old ticket. Beside a paused etcd, `host drain --cancel` then overtook itself, and said that it had changed nothing. `every_command_ends_test` caught that.

## Test

`stalled_command_test` stops the command while it asks. It also stops the host, etcd, the pool and all of them for 8 s, under ten commands.

## Open

`host rm` and `pool rm` still take a node that is silent for 4 s for down. They ask in rounds, so 12 s for each would use up the 15 s in which `pool rm --force` has single copies read. A host that has already found its pool nodes silent may refuse a change at once, and the command does not repeat that.
