# One bound on what NBD requests hold

## The problem

The daemon may use its DRAM tier, its page tables and 64 MiB. Each connection could hold 4 MiB of writes, each page about four times over. Eight VMs that
wrote and then read 64 MiB each, 1 MiB at a time at depth 16, over a tier of 64 MiB, should so peak at 130 MiB.

| Peak resident MiB, libraries included | 1 thread | 8 threads |
|---|---|---|
| Before | 197 to 216 | 328 |
| 6 MiB for the whole host, and a record freed once the journal has it | 136 | 248 |
| And one allocator arena, not one a thread | 133 | 147 |
| And 5 MiB, a page freed once it is packed, and free memory returned within 2 s | 120 | 136 |
| And the replay's buffer freed | 119 | 128 |

We had blamed the requests alone. But threads borrow in turn, and each one's arena kept its own peak.

## Who waits

On paper: a plain shared bound lets one VM's held writes stop every other VM, and an equal share is too small for any once there are sixty. So a connection
owns 128 KiB, and borrows up to 4 MiB while the host has some left.

- While held writes have used up the shared part, a read that is sent behind more than 128 KiB of its own connection's held writes waits with them.
- A connection's own part and its input buffer are outside the bound, as is one read of any length. Hundreds of connections that are all busy can pass 64 MiB.
