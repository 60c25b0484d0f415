# N2460: A replaced clone with the same hardware ids takes its host back

This was the rest of [K6](1306-k6-a-replaced-clone-takes-the-host-back.md).

## How it showed

A clone starts on a current copy of the disk, which needs no order, and takes writes. While it is down, the first machine reboots, finds its disk old, and recovers. Its first change gives up the clone's local pages.

## Cause

The ledger names the boot in which the host last ran, but a machine did not know which boots had been its own.

## Options

| Option | Why not |
|---|---|
| Revoke the former key at a move | Nobody orders this move |
| An order if a disk that is not empty lacks a change of a later incarnation | It misses a replaced machine whose drive was wiped, and stops one that reboots onto its own old copy |
| Note the incarnation beside the config | It must be durable before etcd has it, or a start that is cut short locks its own machine out. So the shard would need to write a file |
| **List the boots beside the config** | Chosen. The daemon knows its boot before it starts the shard, and heads and roots have named boots since 0.2.0 |

The first three were weighed on paper.

## Fix

At each start the daemon adds its boot to `host.toml.boots`. A disk that is not current needs `--take-over` if the host last ran in a boot that the list lacks. A list that was copied with the config has the other machine's boot too, so that one also counts as foreign once the root shows that it outlasted a later boot of the list.

A list with no earlier boot proves nothing, so an upgrade needs no order. One that cannot be read vouches for no boot.

The hardware ids and the call for a rival stay. Only they can refuse a new clone whose image has the original's last boot.

## Test

`ReplacedClone.IsRefusedThoughNotEvenItsHardwareDiffers`, `IsRefusedThoughItsListCameFromTheMachineThatTookTheHostBack` and `move_test.ExactClone`. `RepairedMachine.KnowsItsOwnBootsAlsoIfItsStartsAreCutShort` shows that a new drive still needs no order.

## Cost

17 bytes and one sync for each boot. A machine that loses its drive needs `--take-over` if its config folder has gone back too, or could not be written in its last boot.
