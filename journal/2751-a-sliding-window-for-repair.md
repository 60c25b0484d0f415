# 2751. A sliding window for repair

## The problem

A full node's copies must be back within an hour. That takes 230 MiB/s from each of seven survivors, and their pace is 384, from which `plan` forecasts 37 minutes.
But a node sent 2 MiB, which is one real segment, and waited. So its rate was that over a read, a send and two syncs: 120 to 157 MiB/s (processes, noisy machine), and 19 to 35 beside 400 hosts. No test showed it, since a small disk is paced at 64 MiB/s and has small segments.

## Options

| Option | MiB/s a survivor | |
|---|---|---|
| One segment at a time | 19 to 35 (separate machines, beside half of the steady load of 400 hosts with swap disks) | |
| Bursts of 12 MiB | 238 to 366, against 120 to 157 (processes, noisy machine) | Each burst waits for its slowest copy, and reads queue behind all of it |
| **Copies start evenly, with at most 50 ms of the pace in flight** | 109 to 151 (the same separate machines and load) | Chosen |

Those machines' links carry 263 MB/s, of which the load took about half. So the window now fills what is left: all copies were back 15.2 s after the loss, in place of 39.5, and 10 s of each is the wait before repair begins. Read p99 over the whole run was 82 ms, against 106.
Beside the full steady load the rate was 57 to 102 MiB/s. Repair asks for no permit, so it then took the links from the hosts' uploads ([2753](2753-four-hundred-hosts-on-eight-nodes.md)).

The window is 19 MiB on a node of 6 TiB, and 3.2 on a small one. It still starts at one segment, and grows only while copies are quick, so a slow link is not filled for minutes ([bugs/567](bugs/567-c7-a-slow-link-is-taken-for-dead.md)).
A refusal no longer makes it grow, since that is quick on any link. Nor does a copy that has overtaken others: the first version took its short time for that of the whole window, and put four segments on a link of 1 MiB/s. The figures from separate machines above are of that version.

## Where the first version lost

On a quiet machine, with 16 hosts and three nodes on one virtual disk, the window was worse in both of two pairs (processes):

| | All copies back after | Read p99 | Longest read of each second |
|---|---|---|---|
| One segment at a time | 17.1 and 16.1 s | 5 and 12 ms | 4 to 10 ms |
| The window, always second | 20.4 and 20.4 s | 163 and 188 ms | Up to 264 and 369 ms |

That disk pauses after heavy writing, and the order was not swapped, so this may overstate the loss. But it showed a fault of the design: any copy that took under a second counted as quick, so 19 MiB stayed queued at a disk that was slower than the pace.
Now the window halves, down to the former 2 MiB, whenever a copy takes over 50 ms and over twice as long as the quickest. Beyond 2 MiB it only doubles.
