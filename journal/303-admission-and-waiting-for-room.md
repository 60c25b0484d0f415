# 303 Fewer requests to admit a VM, and who gets room first

## Admitting and removing

On separate machines, admitting 3,000 VMs took 17 s and removing them over 50 s, while the one-core etcd members were fully busy. So the cost is the number of requests to etcd.

| Requests to etcd, when quotas are overbooked | Before | After |
|---|---|---|
| Adding a VM | 7 | 4 |
| Removing one | 5 | 4 |
| In each second in which a host has removed VMs | 3, and 1 for each VM that is left | 2 |

A new key is now created without reading it first, and the old steps follow only if that fails. A removal used to make the host compare its whole list of VMs with etcd's, only to lower its reservation there.
We kept the two reads of the pool's members in each admission, because room on a node that has just been told to drain must not back a quota.

`tests/admission_rows.py` times both with 100 hosts on one 32-core machine, where etcd has many cores. **There the change is small.** Admitting took 4.8 s before and 4.1 to 5.2 s after, and removing 3.8 s and 3.4 to 4.1 s.
etcd's CPU time fell by about a fifth for admitting, and a tenth for removing. It is still 8 to 10 ms for each VM over three members, so one-core members would need about 10 s. We have not run that again.

## Waiting for room

Writes that wait for room took turns by VM, in the order of the VMs' ids. A calm VM on a storming host therefore waited for half a round on average, behind VMs that had only just been served.
Now the VM that was served longest ago goes next. Busy VMs still take turns, and one that seldom writes goes first.

In the simulator's overloaded storm (`--intensity 8`, twelve seeds), a calm neighbour's median swap-out fell from between 14 and 33 ms to between 8 and 24 ms, and typically from 24 to 12. The storming VMs' stayed at 85 ms.
A test demands a third of theirs. It had been passing by a small margin, and failed after unrelated changes.
