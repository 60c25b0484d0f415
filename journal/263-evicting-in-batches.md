# 263 Evicting in batches, under one window

## The problem

In `surge` the host's loop was full at 58,000 swap-outs a second, on an 8-core virtual machine. Of its 16 µs a page, about 4 were kernel time, mostly for waking workers, 3 were encryption, and 3.5 were
the six coroutines and two turns of the loop that each page had. One guest could also use only one worker at a time, and have only 64 pages in flight.

Three throttles had grown up to limit evictions: a guest's headroom, a guest's window, and a backlog for the whole host ([104](104-where-a-storms-cores-went.md)).

## What changed

A worker now encrypts a batch of victims as well as packing it, and the loop stores the batch with one call. Like `write(2)`, that call returns a short count when room runs out, so a page that has been stored never waits for the rest.
Pages that live in the pool make a batch of their own, because they need a catalog first. A guest may have up to 16 batches under way.

The host's backlog is gone. It existed because windows began wide and only narrowed. A window now begins at 64 pages, widens only while it is full, and starts again after two idle seconds.

## Figures

Each is one run on 8 cores. The later build also had space reused in place and a new policy, so only the first row is due to this change alone, since it neither moves nor reads pages.

| | Before (`f8c0a18`) | After |
|---|---|---|
| Thirty guests write flat out, and local NVM has room: swap-outs a second | 75,000 | 127,000 |
| `surge` with four pool nodes: the storming guests' stall | 56% | 48% |
| A fifth of `storm`: stall; swap-out p50 and p99.9 | 0.27%; 6.0 and 119 ms | 0.27%; 3.3 and 183 ms |

Flat out, the loop is now 30% busy, and the cores are spent on zstd and on the kernel's allocation of pages. In `surge` the loop was still full, now with uploads to the pool.
The storm's tail may be the price of removing the backlog. We accept it, because stall did not change.

## A wrong guess

The first window grew and shrank in proportion to its size. That keeps whatever inequality it starts with: in `surge` some guests stalled 97% while the mean was 55%. The old window had hidden this behind its
cap of 64 pages. Growing by a fixed step after the first slow swap-out, as TCP does, brought the worst guest of a whole run from 66% to 52%.

## The smallest window

An independent check found a guest that crawled while each durable write took 100 ms. The window narrows whenever swap-outs are slow, but if the disk is slow whatever its load, that only lowers the guest's rate.
We raised the smallest window from 4 pages to 16. With 50 ms added to each durable write, `smoke` then made 7,700 swap-outs in place of 2,050, and stalled 67% in place of 93%. A fifth of `storm` did not change:
its p99.9 was 183 and 178 ms, against 205 and 154 ms.

This eases the problem and does not remove it. The window should tell queueing from the disk's own time, as TCP Vegas does for a network. We have not built that.
