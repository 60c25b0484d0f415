# The baseline

Commit `3ad251af9b79`, tagged `baseline`, is the first on which all three scenarios were seen to finish with both
kinds of guest. It has only the `naive` policy, and one loop for each host that sleeps between events. Later work is
measured against it.

One run each, on processes, on an otherwise idle 32-core VM with ext4 on a virtual disk:
`tierswap bench workloads/NAME.toml --guests memory|nbd`. All had 0 wrong, 0 lost and 0 refused.

| Scenario | Guests | Stall, mean / worst | Wait p50 / p99 | Swap-ins from DRAM / local / pool | NVM bytes per dirty byte | Daemons' cores |
|---|---|---|---|---|---|---|
| **steady** | memory | **7.34% / 25.6%** | 137 µs / 1.5 ms | 111,200 / 313,154 / 98,070 | 1.37 | 3.4 |
| steady | NBD | 5.73% / 29.4% | 282 µs / 1.7 ms | 49,031 / 223,180 / 140,603 | 1.57 | 3.3 |
| pingpong | memory | 10.9% / 21.7% | 355 µs / 1.6 ms | 141 / 86,705 / 234,675 | 3.55 | 3.5 |
| pingpong | NBD | 12.4% / 25.1% | 410 µs / 1.7 ms | 0 / 60,722 / 250,903 | 4.80 | 3.9 |
| smoke | memory | 11.0% / 17.9% | 141 µs / 1.0 ms | 5,400 / 13,549 / 9,290 | 2.16 | 1.6 |
| smoke | NBD | 11.6% / 19.4% | 183 µs / 1.2 ms | 3,289 / 11,851 / 9,707 | 2.89 | 1.1 |

On `pingpong` with NBD guests no swap-in came from DRAM: LRU keeps the last second's pages, and the trace returns to
a page after eight.

## What it told us

- A read from local NVM takes 35 µs inside the daemon, and the guest waits 137. Waking threads costs more than the work.
- Two waits in five are not swap-ins at all, but first touches and frees. We had not expected that.
- A fifth of the swap-ins come from the pool, where the model that we started from had 0.6%.
