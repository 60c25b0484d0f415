# Rehearsing a storm: keep the nodes and the clock, shrink the bytes

## The problem

Kestrel's storm is 3 TiB in a minute. The simulator holds every byte in memory and runs every node on one core.

| Option | Trouble |
|---|---|
| A queueing model of the design (on paper) | It would have found none of the faults below |
| Fewer hosts at the full rate (on paper) | What grows with the number of hosts is the question |
| **All hosts, and 256 times fewer bytes** | Pages and messages do not shrink |

256 makes a 16 KiB extent stand for 4 MiB, twice a real one. So a segment spends about as long on a link as in life, and about as many
travel each second. A page costs 128 times too much bandwidth, and a small message 256 times. Both errors are against us. The error in our
favour is that processors are not modelled. The scheduler used to look at every process for every step; it now keeps them in order.

## What it found

The clusters had 5 to 110 hosts. All figures are simulated.

| Finding | Before | After |
|---|---|---|
| In an overload, a calm VM queued behind its neighbours' storms. Waiters are now called VM by VM. Its swap-out p50 / p99 | 89 / 290 ms | 14 / 43 ms |
| A grant waited for the sync of the segments ahead of it. Spare credit can be cut at any time, so only a floor need be durable. p99 in an overload | 32 ms | 3.6 ms |
| In a full pool, each refused put asked every node for credit again. Grants, from 30 hosts | 73,391 in 53 s | 9,075 in 62 s |
| Hosts went on choosing a draining node until they next read etcd, and took its refusals for a full pool. Worst swap-out, 5 hosts | 1,138 ms | 34 ms |
| After a restart, a grant was sent down a line that had not been dialled again yet. Grant p99, 5 hosts | 58 ms | under 10 ms |
| A new node got only new segments. Fullest node over emptiest, at rest | 7.2 | 1.05 |

Only the first row compares two programs that differ in nothing else; the cleaner changed between the two sides of the second and third.

A manager also added up all owners' grants for every put. It now keeps the sums, and looks at every owner only when it is short of space.
Simulated time cannot show that, and we did not time it.

## Evening out

The managers do it, with the steps of a drain, so it needs no host and no new argument for safety. Our first try moved 2.9 times what was
needed: a node compared its own fresh figure with the others' of half a second ago, and in a pool that was filling fast each thought itself the
fullest. A gap must now last 3 s. A node also picks every few segments, not a run of them, because the store is in order of owners.

## Wrong guesses

- Our first loss of power cost 50 ms, and no read even tried a second copy. That was too good: the simulated network reset the connections of a
  machine without power at once. With true silence the worst swap-out is 0.4 s. Every seed of `tierswap sim` gained from the fix too.
- A drain first seemed to cost 640 ms among 110 hosts. Part of that was ours: we had left the rate of repair unshrunk.
- We thought that Kestrel fitted. `tierswap plan` showed that its quotas needed 57 TiB of a pool that can grant 45, because a host counted on only three
  quarters of its NVM. A large host now counts on 86%, and they need 42. A test fills a disk that far with pages that do not compress, and overwrites them at
  random with no pool: nothing is refused, at 5.6 bytes written for each. That wear is paid only if every quota is full and nothing compresses.
