# What the work on storms and the pool gains

ce7bcd44 and 2b2f8578 ran in turn, three times each, on processes, on an idle 32-core virtual machine with one virtual disk. Each cell gives the runs in order. No page was wrong, lost or refused.

| | ce7bcd44 | 2b2f8578 | Target |
|---|---|---|---|
| `surge`: storming guests' mean stall, % | 4.4, 24.9, 25.6 | **32.3, 26.4, 36.5** | 2 |
| Its swap-out p99.9, ms | 376, 487, 516 | 1,155, 613, 631 | 50 |
| Its pool nodes' processor time for a swap-out, µs | 26, 25, 26 | 20, 19, 21 | |
| `servers`: mean stall, % | 1.44, 1.35, 1.46 | 1.45, 1.37, 1.40 | 0.9 |

`surge` got worse in each pair, and `servers` is level. One thread of the host, `bulk`, now runs for 64 to 100% of the storm, and guests wait for room on local NVM. The machine under this one was noisy during the third `surge` of 2b2f8578.
