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

## The version that narrows

| | One segment at a time | The window |
|---|---|---|
| **Eight hosts and three nodes on one disk** (processes; a quiet pair, and then a noisy one in the other order) | | |
| MiB/s of the last survivor, with its first slow copies and up to 0.5 s of polling | 182; 133 | 322; 310 |
| Read p99 | 1.7; 8.9 ms | 1.6; 3.2 ms |
| **Beside 400 hosts at half of their load** (separate machines, one run each, on different sets) | | |
| All copies back after | 39.5 s | 30.3 s, where the first version took 15.2 |

At 310 MiB/s a full node's copies are back in about 45 minutes (paper). `plan` still forecasts from the pace of 384, which these runs of 2 s came within a fifth of. For nodes over 6 TiB it assumes a higher pace, which nothing has measured.

**On saturated links the narrowing gives up most of the first version's gain.** Beside the full load, nodes copied 18 to 36 MiB/s, where that version had 57 to 102. A copy's time varies twofold there without any queue of repair's own, and the rule cannot tell the two apart.
That leaves the links to the hosts, but would miss the hour by far. Permits for repair would let a node divide a saturated link on purpose, and are the next thing to try.
