# 2692. Promotion in relative rates gains nothing

## The problem

An unchanged page that leaves a guest is promoted from the pool if pages like it are read once in 10 s, and eight times as often as the host's average. A page of Kestrel's is read about once in three hours (paper), so the first condition would never hold there. We expected that dropping it would save faults from the pool.

## Options

All is from the model (`tierswap evaluate`), for one host of `servers` and 300 s of its looping traces. *Slow* is the same at a sixteenth of the speed, for sixteen times as long. Each cell has the faults from the pool, in thousands, and the GiB written. There are 829,000 misses in all.

| Least rate; times the host's average | As it is | Slow |
|---|---|---|
| **0.1 a second; 8** | 76.2; 3.2 | 75.9; 3.2 |
| None; 8 | 76.9; 3.2 | 76.6; 3.2 |
| None; 3 | 77.5; 3.3 | 76.5; 3.3 |
| None; 1 | 74.5; 3.6 | 73.5; 3.6 |

## The choice

Nothing changed. The most eager rule saves 3% of those faults, which is under 1% of stall, and writes an eighth more. Each promotion also sends another page to the pool, and here that page is about as likely to be read.

The model gives the DRAM tier over half of the misses, where the real one lends its memory to guests. Choosing single pages to demote, and exchanging pages that have not been read, were not tried.
