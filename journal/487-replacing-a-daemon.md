# 487. Replacing a running daemon

## The problem

A restart of a full host's daemon made guests wait about 3 s, against a target of 300 ms. Nearly all of it is the replay of 2 GB of log ([360](360-restarting-a-large-host.md)).

## Options

| Option | Result |
|---|---|
| A faster replay | Not built. Reading 2 GB takes 300 ms even from a fast drive |
| Tables in shared memory that outlives the daemon | Not built. Their layout would become a format between releases, and a kill in the middle of a change would need repair |
| Serve faults before all is loaded | Not built. Any later commit may move a page, so nothing is known before the end of the log |
| The old daemon drains, and sends its state and its sockets | Not built. It is a second way to stop and a second way to start, and needs a protocol between releases |
| **The new daemon follows the log, and then kills the old one** | Chosen. What follows the kill is the ordinary start after a crash, and the old daemon takes no part |

`ExecReload` starts the new daemon, so a large process with locked memory never has to fork, and a bad config fails the reload while the old daemon goes on.
`systemctl restart` cannot do this, since it stops before it starts. The unit was tried once under systemd 252 in an emulated machine: reloads, a failed one, the watchdog period, a kill, a restart and a stop.
systemd warns that the new main process is not its child, but notices its end.

## What following must not do

- Apply the last two commits. A start may have to undo them, so they are read again under the lock.
- Repair. A copy of a frame that looks bad may be one that is being written.
- Go on from a trimmed position. Such an extent can hold records in one half and good frames in the other, and the replay would "repair" the records. The new daemon then reads the journal afresh.
- Build the shard early. Its parts read the memory budget and start timers, so only the index and the journal exist before the kill.

## Figures

The longest wait of any guest, with the functions of `tests/measurements/restart_rows.py`: an index of 26 million pages (Kestrel has 47), ten guests that hold 10 GiB each, and the disk in tmpfs.
The whole cluster had six cores of an overloaded machine. Runs alternated. No idle machine has measured this.

| | Three runs, s |
|---|---|
| Killing and starting | 7.2, 3.5, 3.8 |
| Replacing | 1.1, 0.96, 0.55, and 0.48 in a fourth under `perf` |

So the target is missed there. In the fourth run:

| Step | ms | What could be done |
|---|---|---|
| The old process ends. The kernel frees its 720 MiB before its locks | 190 | Huge pages for the tables, or a second process that keeps the address space alive |
| The rest of a start, mostly TLS with etcd and the pool | 220 | Connect before the kill |
| Guests attach, and their pages are adopted | 70 | Adopt by ranges |

Finding present pages a word at a time was not timed alone.

## What is left

While etcd or a pool node is silent, a start still waits for its objections. A guest whose first touch of a page was cut off by the kill has its memory searched, at 100 ns a page.
The DRAM tier starts empty, and swap disks' clients reconnect at their own pace.
