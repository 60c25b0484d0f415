# 2603 What demotion costs the loop and the disk

## The loop

With local NVM full the loop had been runnable 90% of the time, and the plan was to demote by the extent: one departure and one change of the index for each, in a new format. Profiles did not support that.

| Share of the loop's samples, % | A small `surge` on a busy machine | `surge` on an idle 32-core VM |
|---|---|---|
| All of the demoter, departures, uploads, catalogs and the cleaner | 16 | |
| Applying commits to the index, swap-outs included | 3.6 | |
| Departures | 2 to 3 | 3.4 to 4.2 |
| Choosing extents | 3.2 | 1.8 |
| Finding a VM by its id | 0.7 | 3.5 |
| Reading the clock | 1.5 | 2.5 |
| Storing records one by one, when their batch fits no gap | 9.4 | |
| Waking threads | 8 | 10 to 13 |

A new format could save some 6% of the loop, so it was not built. The demoter now reads the clock once for 32 records, does not judge the warmth of pages that all leave, and looks up fewer VMs. By those profiles that is 1 to 3% of the loop, which is too little to time.

Page faults in the buffers of extents and segments were 1.3% of the daemon's samples, on workers. Each record is still hashed twice, for its slot and for the segment's signature. That is on workers too, and signing only the summary would change the protocol.

## Why `surge` writes 2.0 bytes for a dirty byte, and 0.3.0 wrote 1.7

No page costs more than it did. A page is written locally once, which is about 0.77 of its size with the journal's share. If it is demoted, it is written twice more at 0.72.
Local NVM keeps about 0.75 GiB of records however long the storm is, so the demoted share grows with the pages that get done (paper):

| | Swap-outs | Their records | Demoted | Expected | Measured |
|---|---|---|---|---|---|
| 0.3.0 | 690,000 | 1.9 GiB | 61% | 1.65 | 1.69 to 1.73 |
| After it | 2,600,000 | 7.1 GiB | 89% | 2.05 | 2.08 to 2.12 |

An endless storm would reach 2.2, and 3.1 if nothing compressed. Only sending a storm's pages straight to the pool could lower that.
