# 362 Long turns on a host

[302](302-long-turns.md) left some work on the host's loop that grows with a guest's pages or with the host's segments. We read the code for all of it, and checked with the longest-turn metric.

| Work | Now |
|---|---|
| Unmarking a detached guest's swap-cache copies | In slices. The next pager waits for the last one, since a mark left on a page that it evicts would let the shard drop the only copy |
| Queueing all of a new guest's pages for the collector of stale copies | In slices |
| A large free, whose slices could all end up in one commit | It waits for a commit after every 64 MiB |
| Forgetting the heat of a removed guest's resident pages | With each slice of the removal |
| The first piece of a checkpoint, which had every segment | 512 segments to a piece. That is safe because a replay [counts live bytes only at its end](360-restarting-a-large-host.md) |
| The compactor's choice of sources; the search of all page tables for a damaged extent | They yield. A sample would have been simpler, but a full pool may have only one segment that can be compacted |
| `status`, which summed the segments that are out of reach | A running total for each set of holders |
| Growing the DRAM tier's hash table | One table for each 16 MiB of the tier |

While 30 guests filled 45 GiB on 8 cores, the longest turn fell from 815 ms to 59, in one run of each. The guests kept every core busy, and the metric includes the time that the loop waited for one. Other changes to the loop lie between those runs, and we did not find out which did most. On an overloaded 32-core machine, three such runs had 14 to 316 ms.

Freeing a pager's tables was the last such turn, at most 16 ms with a guest of 10 GiB, and has since moved to a worker. Making them still clears about half a byte for each page. The two rows about segments have unit or simulated tests, but were not timed with a full host's segments.
