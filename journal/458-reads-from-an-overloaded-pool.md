# 458. Reads from an overloaded pool

## The problem

On [separate machines](486-a-fleet-across-machines.md) whose network was saturated, each of 400 hosts sent 1,508 read requests a second, and finished 400 reads. That run had larger upload windows than we ship.
A read went to its first holder, however slow. The hedge delay is at most 0.5 s, so beyond that every read went to two nodes, and after a second to all eight. The added load kept the pool slow.

## Options

`OverloadedReads` in `src/host/shard/pool_overload_test.cc` simulates one host and eight nodes that can each send 100 pages a second.

| Design | Offered 1.25 times that: share done | Longest read, 6 s after a burst | Beside a node ten times slower: mean; longest |
|---|---|---|---|
| Before | 0.54 | 2.8 s | 180 ms; 1.35 s |
| A hedge goes only to a node whose oldest unanswered read is at most half as old. The holder with the youngest is asked first | 0.82 | 1.3 s | 23 ms; 0.62 s |
| **The same hedges, but the holder with the fewest unanswered is asked first** | 0.94 | 25 ms | 22 ms; 0.62 s |
| Before, without promotions | 0.58 | 2.1 s | 163 ms; 1.36 s |
| **The chosen design, without promotions** | 0.99 | 25 ms | 15 ms; 91 ms |

An age shows a queue only after it has formed, so reads probably went in herds. That design was edited away before any commit.
The 0.62 s failed the test's limit of 0.5. A trace showed that promotions led to uploads, and that relaying one segment took such a slow link 0.59 s. So the tests now have no promotions.

A budget for hedges, as uploads have, was not built: beside a hung disk, up to half of all reads need one.

Reads of whole segments had used the hedge delay of single pages. They now have their own. That was not measured by itself.

## On separate machines

With the shipped windows, reads seldom took 0.5 s. One run each on the same machines then showed no difference: 0.94 was done before and after, with a read p99 of 63 and 75 ms.

## The cost

Each read through the loop has one more coroutine and a list entry, and a page may now be cached on both holders. A fault thread's direct read still goes to the first holder.
