# 451. Leaving hot pages mapped

## The problem

Each scan unmapped all of a block, and each page that was still in use then took a minor fault. That was 10% of the stall of `servers` and 15 to 20% of that of `vms` ([432](432-where-the-stall-goes.md)).
Under nested KVM it was over half, because such a fault then costs a quarter of a miss. The aim was a third of those faults, with no more misses.

A page that is first read and then written faults twice, since the kernel maps nothing writable on a read where a userfaultfd can protect. On the model that adds 18% on `servers` and 35% on `vms`. We found no way round it.

## Options

Idle page tracking would need no faults, but the kernel that we had lacks it. The rest is from the model, for one host. Each cell has the misses and the minor faults, over those of unmapping everything.
*Long* is ten times the length of `servers` and six times that of `vms`, without the first third. These trials were a few lines each, and were not committed.

| | `servers` | Long | `vms` | Long |
|---|---|---|---|---|
| Unmap only the coldest half of the pages, scanning twice as fast | 1.08; 0.60 | 1.13; 0.76 | 1.07; 0.61 | 1.16; 0.71 |
| The coldest 30%, four times as fast | 1.13; 0.46 | 1.22; 0.60 | 1.13; 0.44 | 1.29; 0.55 |
| Back off for a block that is 90% in use | 1.00; 0.93 | 1.06; 0.93 | 1.01; 0.93 | 1.01; 0.80 |
| For 16 pages that are all in use | 1.00; 0.87 | 1.02; 0.78 | 1.01; 0.91 | 1.03; 0.80 |
| For each page, from its third use in a row | 1.00; 0.90 | 0.98; 0.35 | 1.00; 0.92 | 0.99; 0.61 |
| From its first | 1.02; 0.63 | 0.98; 0.22 | 1.01; 0.69 | 1.04; 0.38 |
| That, in slices, with three scans for each miss in place of two | 0.99; 0.69 | 0.94; 0.28 | 0.93; 0.79 | 0.91; 0.41 |
| The same, starting at one scan in four | 0.99; 0.52 | 0.98; 0.26 | 0.92; 0.65 | 0.94; 0.34 |

We had expected the first two rows to win, since that is how an inactive list works. They lose: a page that is used once then stays as long as a hot one. Neighbours are too unlike each other for the next two.
The last row cost `steady` and `columns` 5 to 6% more misses.

A page that is left mapped counts as used, so a working set that moves is noticed late: `pingpong` had 1.3 to 2 times the misses. So the sixteen slices of a block take turns, and each scan tests some of its hot pages.
If three quarters of those stay unused, all of the block is unmapped and none of it counts as used. That left 1.2.

That was still too much, and two of the traces whose fault rates the tests pin went over their bounds. One of them, `clang`, is otherwise kept out of tuning.
So the back-off starts later. These rows have slices, three scans for each miss, and the prefetching of neighbours that came meanwhile.

| From the | `servers` | Long | `vms` | Long | `steady` | `columns` | `pingpong` |
|---|---|---|---|---|---|---|---|
| First use | 0.99; 0.68 | 0.93; 0.28 | 0.93; 0.79 | 0.88; 0.40 | 1.04; 0.59 | 0.93; 0.31 | 1.20; 1.38 |
| Second | 0.98; 0.79 | 0.91; 0.26 | 0.94; 0.90 | 0.87; 0.38 | 1.05; 0.64 | 0.90; 0.28 | 0.99; 1.51 |
| **Third** | 0.98; 0.95 | 0.89; 0.25 | 0.94; 1.03 | 0.88; 0.42 | 1.02; 0.73 | 0.88; 0.25 | 0.99; 1.53 |

The long runs also write 12 to 14% fewer pages. One pass of `pagerank` misses 18% more often.

## What it costs

Half a byte for each page. And a scan now unmaps many short ranges, one for about every four minor faults that it saves in the long `servers`. From Linux 6.15 the guest passes them in one call.
Before that, and for KVM's tables on any kernel, each range can interrupt the guest's running processors. That cost was not measured. Guests that 0.1.0 started unmap the gaps too, so they gain little.

## On processes

One run each, on a busy machine, so only the counts mean anything. These backed off from the first use.

| | Before | After |
|---|---|---|
| `vms`: minor faults | 720,000 | 771,000 |
| One host of `servers`, from 140 s to 240 s: minor faults | 595,000 | 366,000 |
| The same: misses; MiB written | 122,500; 534 | 121,500; 507 |
| Redis in `bench-live`: minor faults for each request | 0.19 | 0.07 |

**In runs of a minute the aim is missed.** Most of their minor faults are first touches of pages that were unmapped while the guests warmed, and no page has a history yet.

## Taken out for now

The commit "Leave hot pages mapped" failed two simulated tests, and was reverted. Neither failure was traced.

- Three busy guests on an overloaded disk got 1,630, 2,534 and 1,642 pages a second. The slowest must get 0.7 of the fastest, and had 0.75 to 0.83 in the builds just before.
- In `GuestPage.UnchangedPagesWithGoodCopiesAreNotWrittenAgain`, 15 pages kept their copies, where over 16 must.

Both were near their limits already, and have moved with unrelated changes. So the cause may be no more than another stream of random numbers, but the guests' shares should be made more even first.
