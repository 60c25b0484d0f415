# K99: Writes time out before repair has begun

Found by reading, in the attack on [N760](760-n760-new-data-takes-the-room-of-a-silent-node.md).

## How it showed

In the simulator, with three pool nodes of 64 MiB and a VM of 12,000 pages that was being overwritten. One node was killed, and a write was refused after 10.2 s. Later ones all fitted. With 12,700 and 13,500 pages, writes waited for 9.7 s of their 10.

## Cause

By reading: the other nodes keep room for the silent one's segments, garbage included. That garbage can be refilled only once repair has copied it, and repair begins after 10 s. The write timeout ran meanwhile.

## Fix

While two nodes take writes, the timeout does not run for 12 s after another has fallen silent. After that it starts again whenever the remaining nodes hold more than before (`Demoter::awaits_repair`).

## Test

`RefusalBesideRoom.NoneWhileRepairHasYetToBegin` fails without the fix. VMs of 15,000 and 18,000 pages, which do not fit on two nodes, were still refused.

## Cost

A write that cannot fit after the loss of a node is refused 12 s later, or once repair has filled the pool. The others still wait for repair.
