# Prefetching neighbours

## The problem

Most of a fault's cost is fixed ([432](432-where-the-stall-goes.md)), so a page that comes with another's fault is nearly free. Four of the six programs of `servers` got no help from streams.
[383](383-fewer-faults-on-servers.md) had found that the neighbour of a lone miss is used 30 to 58% of the time, depending on the program.

## Method

The figures are demand misses in thousands, of one host's guests on the model of `evaluate`, driven by a throwaway program. Limits were 5% higher, and 12% for whole VMs, in place of the DRAM tier's loans.
*Once* is one cold pass through each trace, counted in its second half. It has no loop to flatter a prefetcher that remembers. No held-out scenario was used.

| | `servers` | once | `vms` | once | `vms-flash` | `servers-scattered` | `columns` |
|---|---|---|---|---|---|---|---|
| Before | 123.4 | 43.2 | 36.3 | 21.3 | 103.8 | 125.5 | 37.5 |
| **Neighbours with a chance of 0.35** | **111.9** | **40.2** | **34.9** | **19.8** | **99.6** | **125.5** | **37.4** |
| Neighbours with a chance of 0.25 | 109.6 | 39.8 | 35.5 | 19.3 | 98.2 | 125.5 | 37.5 |
| Every prefetch ranks half a turnover lower, alone | 122.4 | 43.4 | 35.0 | 20.2 | 100.6 | 123.2 | 40.2 |
| The last two together | 109.1 | | 33.6 | | 96.5 | | 40.3 |
| And a prefetch earns two scans, like a miss | 108.1 | 39.5 | 31.5 | 18.5 | 95.0 | 123.0 | 35.9 |
| And streams of addresses need a chance of 0.625 | 104.9 | 39.7 | 32.3 | 17.5 | 94.4 | | 36.0 |

With the chosen row, `servers` prefetches 65,000 pages in place of 42,000, and uses 86% of them in place of 93%. It evicts 5% more changed pages, and `vms` 4%. At 0.25, `vms` evicts 14% more.

The last row was committed, and taken out again. The table leaves out first touches, and lacks the scenarios that stream most. `compile` faulted 1,243 times a second against a bound of 800,
and `evaluate` showed 10 to 21% more faults on `steady`, `pingpong`, `scanner` and `unseen`. The lower rank without the further scans made an array that fits swap in too often.

## On processes

`servers` cut to 12 measured seconds, on a 32-core AMD VM, in single runs of one build with a switch: 63,700 demand swap-ins without neighbours and 57,700 with them, for 136 and 146 MiB written.
Guests used at least 69% of the prefetches, against 78%. The VM's own host was busy, so the runs' stalls cannot be compared ([457](457-sharper-demotion-and-the-balancer.md)). The hostile scenarios were not run.

## What lost

These are against a first version of the neighbours, with 110.5 on `servers` and 35.1 on `vms`.

| Change | `servers` | `vms` | |
|---|---|---|---|
| A bar of 0.1 in place of 0.3 | 110.8 | 40.1 | A wrong guess holds its frame until it is scanned |
| Without candidates from the log of arrivals | 110.8 | 35.7 | So those were dropped |
| Three pages on each side | 110.8 | 35.8 | |
| A page's score rises with its neighbours' uses | 113.9 | 46.8 | It did gain 6% on `servers`, once |

We had guessed that longer memory of frequency would help. Over 400 s of `servers`, the last row misses 893,000 times. A fixed half-life of two turnovers gives 882, and of four 901.
Scanning four pages for each arrival gives 833, but for 1.6 million more minor faults, which cost as much as that saves. Scans see a page only twice a turnover, so better counts must be paid for.

These trials were a few lines each in the throwaway program, and were not committed.
