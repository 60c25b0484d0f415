# N2520: A pool node of 0.3.0 keeps upgraded ones from packing

Found by reading the changes since 0.3.0, and then shown on real processes. No release had it.

## How it showed

Of three nodes of 16 MiB, one still ran 0.3.0. The host and an upgraded node were killed. The other two had room for second copies only if both packed, and the copies stayed single until the test gave up.

## Cause

A node said in each heartbeat that it takes packed copies, and one that did not say so was taken for 0.2.0. That field came after 0.3.0, which packs too. Beside such a node nothing was packed for room, and it got a packed copy only as a last resort, with false holes.

## Options

| Option | Result |
|---|---|
| Leave it until the upgrade has ended | Pages keep one copy during an upgrade, which is when nodes are stopped |
| Tell the releases apart by another field of the heartbeat | 0.3.0 sets none in every heartbeat that 0.2.0 does not |
| Ask a node for its status, which names its release | A second call for each connection, which a pool node refuses to its peers |
| Go by the protocol that TLS has agreed on | Chosen. Only 0.2.0 speaks just protocol 6, and the field goes |

The first guess was that a drain onto such a node would stall, as in [N2122](2122-n2122-a-drain-onto-a-node-of-0-2-0-stalls.md). It ended without the fix, so it is no test of it.

## Test

`BesideTheLastRelease.test_an_upgraded_node_packs_to_make_room_for_second_copies` failed before the fix. In the `NodeOfProtocol6` tests, a simulated node now offers only that protocol.
