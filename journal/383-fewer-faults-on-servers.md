# 383 Fewer faults on `servers`

## The problem

`servers` should stall 0.6%, and 0.6 times as much as `naive` when its pages are scattered. We looked for a policy that gets there by faulting less, or less often from the pool. We found none.

In a run of 40 s, guests take about 210,000 faults, 8 to 11% of them from the pool at seven times the cost, and about 900,000 minor faults of 5 µs. So the pool has about a third of the time in the daemon,
and minor faults are a tenth of the stall. `go` and `java-h2` are prefetched well. The other four programs fault 0.94 to 1.0 times as often as under `naive`, and take four fifths of the faults.

## Fewer faults

These are from the model. A figure is the mean cost of the six programs against `naive`'s, where a prefetch counts as 0.15 of a fault and a minor fault as 0.04. It was 0.81 to 0.85 before, by the choice of windows.

| Approach | Result |
|---|---|
| A longer or [an adaptive](381-an-adaptive-half-life.md) half-life | No change. A guest turns over less than once in a run, so it has no history of frequency |
| Scanning 1 or 3 pages for each miss, in place of 2 | 0.93 and 0.84, against 0.86. With fewer scans, too much memory is held by pages that have not yet been scanned |
| Fetching the neighbour of a lone miss, since objects straddle pages | It would be used 45 to 58% of the time for `sqlite-mail`, about 35% for `leveldb`, and under 30% for `memcached` and `node-catalog`. Not built: it would break the aims for swap-ins and for prefetches used |
| A change of design: unmapping each prefetched page soon after it arrives, and ranking it last | 0.76 to 0.79 against 0.81, and 0.79 against 0.83 when scattered. But on three other traces it made 1.3 to 2.5 times `naive`'s swap-ins, and each scattered page would cost a TLB shootdown |

The address within a page would tell which neighbour an object continues into. KVM does not pass it on, so we did not try that.

## Fewer from the pool

The model has 29,800 faults from the pool, once its DRAM tier is as small as the real one becomes.

| Approach | Faults from the pool | Why it was not kept |
|---|---|---|
| Keeping less of local NVM spare | 19,700, with 10 points less. On real processes, 7% in place of 15% gave 12,000 and 10,000 against 15,800 and 17,700 | With 8%, the generated scenarios stalled 2% more, seven of them over 10% more. `columns` and `burst` wrote 8 to 10% more, and `steady` and `pingpong` 5% less |
| A change of design: exchanging the warmest pool pages with the coldest local ones in the background | 23,000 | `servers` wrote a fifth more, and `columns` two fifths |
| A DRAM tier that holds only pages of the pool | 26,900 | It loses 29,000 hits on local pages, which saved about as much |
| Promoting every page that is warmer than the average | 29,000 | No gain here, and `columns` wrote 30% more |
| Not looking ahead to older cohorts | 26,300. On real processes, 17,300 and 14,200 | Within the noise, and `columns` had 12% more |

The first is the most promising, if the spare share were lowered only where the pool is roomy and writes are few.

## What was kept

Of the 105,000 pages that were read ahead in a run, about 21,000 were *prepaged* into frames that the DRAM tier had lent. Without that, in one run each, guests used 85% of the prefetched pages in place of 75%,
all swap-ins fell from 310,000 to 286,000, and faults did not rise. Prepaging now runs only where guests lend memory to each other (`327375a`).

The other experiments were a few lines each in the model, and were not committed. What is left of the gap to 0.6% is the time that a fault takes.
