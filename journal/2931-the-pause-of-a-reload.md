# Where the pause of a reload goes

## The problem

A planned restart of a host's daemon may pause no guest for over 300 ms, with an index of 47 million pages. [The reload](487-replacing-a-daemon.md) loads the index while the old daemon serves, and still paused guests for 0.5 to 1.1 s at half that size.

**The target is not shown at full size.** With 47 million pages on a busy machine, memory guests waited 1.5 s before, and now 0.19 to 0.44 s in five reloads and 2.1 s in a sixth. On an idle machine, with a sixth of that index and only the first changes, they waited 0.23 to 0.27 s.

## Method

All figures are from processes, with the functions of `tests/measurements/restart_rows.py`. Swap disks give the host its index, with pages of one repeated byte, so a record takes about 60 bytes. Guests of 16 GiB all map one memfd, and ask every 5 ms for a page to be freed, which needs their pager and the loop. `qemu-io` reads a swap disk as often. Log lines that were added for the trial gave the phases.

| Machine | Index | Disk | Guests |
|---|---|---|---|
| *Busy:* 32 cores at a load of 80 to 130 | **47 million pages;** 1.1 GiB of daemon | tmpfs | Ten that hold 10 GiB each, in runs of ten pages |
| *Idle:* 32 cores | 7.8 million pages | A virtual disk | The same |

On the busy machine the daemon's loop waited for a core for 430 of 730 ms in one traced reload. So its wall times rank variants only where they differ widely, and processor times say more. The full index takes six minutes to fill on the idle machine, which was not free for so long.

## The limit

The kill, the end of the log, one round of TLS handshakes with etcd and the pool, three syncs, a guest's 10 ms between attempts, and a look at each guest's bitmaps come to about 60 ms (paper). Nothing in that depends on the index's size.

## What was found, and each change

| Step | Before | Change | After |
|---|---|---|---|
| The old daemon ends | 400, 650 and 830 ms (busy), growing with its memory | A keeper process | 7 to 32 ms in over 20 reloads, and 64 in one (busy); 3 ms (idle) |
| The first call to etcd | 25, 40, 57 and 142 ms (busy) | It connects before the kill | 4 to 25 ms in five reloads (busy). The idle machine still took 17 and 32 ms |
| The VMs are opened | 105 to 117 ms for 41 VMs (idle), of which 14 compute. A trace on the busy machine had 89 ms in `synchronize_rcu` | The table of descriptors is widened at the start | Not timed alone |
| A guest's pages are adopted | 32 ms of a worker for 10 GiB | Runs of pages in place of single ones | Not profiled again. On the idle machine the last guest ran 14 to 18 ms after it had attached |
| QEMU reconnects to a swap disk | It is refused, and sleeps for 1 s | The successor holds the old listening sockets | It connects at its first attempt, in four traced reloads of four |
| The loop's turns afterwards | A disk was served 0.3 to 3.1 s after the memory guests in eight reloads of nine (busy) | Shorter slices, and no timers | Within 0.12 s of them, in nine reloads of nine (busy) |

### The keeper

Linux frees a process's memory before it closes its files, and so before its locks are free and its guests see it hang up. At this rate a DRAM tier of 16 GiB alone would take several seconds (paper), which no test had shown, since theirs are small.

| Option | Result |
|---|---|
| Huge pages for the index and the DRAM tier | Not built. It still grows with the memory, depends on the kernel having them, and rounds each table up |
| The successor goes on once the old daemon's threads have stopped | Not built. The lock is what proves that no write can still land ([X6](bugs/1006-x6-a-dead-daemons-write-lands-on-its-successor.md)) |
| A process that shares the memory for the daemon's whole life | Not built. It would help a crash too, but there the replay takes 3 s anyway, and `ps` would show the memory twice |
| **Such a process, started when the successor asks** | Chosen. The request is a connection to a socket, and the answer is its end. The kill and the locks are as before |

A daemon of 0.3.0 has no such socket, so the upgrade from it still waits for its memory to be freed.

### The table of descriptors

Opening the VMs took eight times as long as it computed, and I put that down to the load. A trace of the loop's sleeps showed `expand_files`: in a process with threads, each doubling of the table waits for an RCU grace period. A new daemon goes from 64 descriptors to about 500 within the pause.

### Swap disks

The earlier measurement had no swap disk, and so missed the longest pause. With `qemu-io` it was 1.5 and 2.3 s when memory guests waited 0.7 s.

My first design bound new sockets under other names, and renamed them just after the kill. I dropped it unbuilt. A second successor that loses the race for the lock would have renamed its sockets over the winner's, and left every disk unreachable. Holding the old sockets with `pidfd_getfd` changes no file before the lock is taken, and works with every release. The new daemon binds its own sockets as ever, and then empties the old queues. It needs the right to trace the old daemon, which the packaged service has.

That alone did not help: the handshake then took 1.6 to 4.3 s. For 3.6 s of processor time after a restart, the loop ranks ten guests' pages (half of that), scans their use, and searches them for stale copies. Each turn had a long slice of every guest, and the searches' timers fired between any two callbacks. A handshake takes many turns, and so does a swap-out.

## Together

The longest wait of any guest, in ms. The busy machine's builds did not run in turn, and its load differed.

| Machine | Build | Memory guests | A swap disk |
|---|---|---|---|
| Busy, load 99 | Before (ad88c5e7) | 1,534, 1,519 | Not measured |
| Busy, load 92 to 95 | The keeper | 715, 618 | Not measured |
| Busy, load 125 to 131 | And the early connection, and adoption by runs | 742, 723 | 2,334, 1,554 |
| Busy, load 120 to 128 | All changes | **2,088,** 396, 347 | **2,205,** 405, 420 |
| Busy, load 77 to 89 | All changes | 192, 324, 442 | 209, 364, 519 |
| Idle, ten guests | The keeper, the early connection and adoption by runs | **253, 265, 260, 225** | Not measured |

The reload of 2.1 s began together with several test jobs, and its index also took twice as long to load. I did not find more of a cause.
The idle machine's first reload went like this, in ms after the kill: the old daemon has ended at 3, the log is read at 10, the shard starts at 16, etcd has answered at 48, the verdict is in at 94, the syncs end at 98, the VMs are open at 200, the last guest attaches at 234 and runs at 252.
Three runs with thirty guests or with `qemu-io` gave no figure there. The first failed in its set-up, probably for lack of NVM to index so many quotas. The other two printed nothing, probably because `qemu-io` outlives its cluster and kept their output's pipe open.

## What is left

- Guests attach one after another on the loop, at about 3.5 ms each. Half is checking their table of versions, and most of the rest is clearing the pager's arrays.
- The start asks etcd and every pool node for objections, over new connections, in about 40 ms. While one is silent it waits 300 ms for that, and 250 more if it is etcd. So the target holds only in a healthy cluster.
- The loop stays busy for about a third of a second for each guest, and the DRAM tier starts empty. What that costs in stall was not measured.
- Kestrel has thirty guests, and these runs had ten. Twenty more add about 70 ms (paper).
- The large guests are stand-ins that never fault. No run had real QEMU guests of this size, or a host under its steady load, whose last commits the successor must replay within the pause.
