# Changing a running VM's limits

## Where a resident limit is kept

A guest states its limit each time it attaches, so a restart of the daemon would undo `vm set`. Two places
were considered. In the VM's journalled record it would outlive the guest, and silently overrule the next
`run --resident`. In the notes that the guest keeps open for the daemon (journal 025) it lives exactly as long as the guest, and
costs no write. We chose the notes.

## How the pager learns of it

It does not. The endpoint makes a new pager, which takes over as after a crash: a path that every simulation already
walks. The price is that the resident pages' history is forgotten, and each is written again when it is next evicted.

## Shrinking without a freeze

At first a fault needed a vacant frame, so a guest above its new limit waited until all the difference was saved. Measured with
one guest of 512 MiB that reads pages at random, shrunk three times by 128 MiB, on a busy machine:

| | Longest access, ms | Time to shrink, s |
|---|---|---|
| Faults wait until it fits | 1,535; 1,842; 1,555 | 1.6; 2.0; 1.8 |
| A timer lowers the limit by half of what is vacant | 41; 72; 90 | 1.6; 2.7; 3.0 |
| A fault gets one frame for every two given up. **Chosen** | 32; 28; 73 | 1.5; 2.2; 2.3 |

The timer failed a test, in 48 runs of 50: a guest that had got below its new limit could grow past it again, as the timer
lagged. A guest that took each frame as it fell vacant might also never have shrunk. It was not committed. Counting
frames needs no timer, and cannot be starved.

## A lower quota

The check that the VM fits is made twice, since the guest writes while etcd is told. The lower quota then binds at once, before it is durable; otherwise writes
in the same commit could pass it. A test moves a burst of writes across the change in steps of 100 µs.
