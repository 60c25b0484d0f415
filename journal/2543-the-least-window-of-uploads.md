# 2543. The least window of uploads

## The problem

`OverloadedPool.KeepsNineTenthsOfItsBestAtTenTimesWhatItsDisksTake` got 0.8999 where it demands 0.9, after a change to recovery that does not touch uploads. Other seeds gave 0.901 to 0.904, so the pool had no margin, and the change had only shifted the timing.

Of the disks' time in that run, 92.6% went to records, 2.3% to summaries and rounding, and about 2% to the journal. They idled for the rest. The hosts did 2.6% less than the pool took, since their local tiers shrank meanwhile.

With four nodes, each pair's window was 341 KiB, which takes one segment of these hosts. So a node had three uploads under way, and its disk waited whenever those were all at its partners.

## Options

Simulated, with 32 hosts and 4 nodes, at ten times what the pool can take. Each cell is the range of five seeds.

| A node's windows add up to at least | 1 MiB | **1.5 MiB** | 2 MiB |
|---|---|---|---|
| Share of the best, if disks are the limit | 0.900 to 0.904 | 0.917 to 0.925 | 0.917 to 0.922 |
| If intake is the limit | 0.949 to 0.953 | 0.952 to 0.954 | 0.952 to 0.954 |
| If a node loses power | 0.709 to 0.713 | 0.715 to 0.717 | 0.709 to 0.712 |
| Beside a slow disk: the least that a host does, over the most | 0.89 to 0.93 | 0.80 to 0.90 | 0.80 to 0.90 |
| Beside a slow disk: the longest wait, s | 0.19 to 0.27 | 0.24 to 0.34 | 0.24 to 0.34 |

## The choice

1.5 MiB, which gains 2% where disks are the limit, and costs some fairness beside a slow one. More gains nothing. It was not measured on processes, where a pair that stores over 10 MB/s has a larger window anyway.
