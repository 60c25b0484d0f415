# 2965. A steady state

## The problem

`servers` measures the first minute after every page was written. Its traces loop, and its guests are warmed in an order that knows the whole loop. So the warm-up decides who holds memory and what the pool holds, and a longer run would only repeat itself.

## The choice

`workloads/programs/record-long` records the six programs for ten times as many accesses, and writes the scenario `servers-long`: one host, no loop, and guests that are warmed only from their past.

- The traces are about 150 MB, so they stay out of Git. Each took 6 to 15 minutes to record on a busy machine.
- A longer recording touches more pages, and no two are alike. So the script sizes the guests to the traces, and the tiers to the guests. They came out 11% larger than in `servers`.
- The run lasts 180 s, of which 80 are measured. The busiest H2 guest then plays 5.4 s of a trace of 6.3 s, so a longer run needs longer traces. A guest's memory turns over about once in that time.
- Two new keys bound where a guest enters its trace. No older scenario's draws change.

## What it shows

One run on processes, with shared limits, on an overloaded machine, so only its counts mean anything. It had 99,500 misses in 80 s, and 2.3% of them went to the pool. It wrote 0.66 bytes for each dirty one. No page was wrong, lost or refused.
**It has not been timed on a quiet machine.**

In the simulation it decided two things that the short scenarios would have decided otherwise. Eager prepaging looked free in one minute, and here wrote a third more for nothing ([2962](2962-filling-more-loans.md)). Promotion looked useless, and here saves a quarter of the pool's misses ([2963](2963-exchanging-pages-with-the-pool.md)).
Those choices were made on all six programs at once, and checked on the held-out scenarios.
