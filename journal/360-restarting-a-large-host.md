# 360 Restarting a large host

## The problem

When the daemon of `full-size` was killed for a second, its guests waited 2.2 and 2.5 s in two runs. The target is 2 s. A full Kestrel host's index, of 47 million pages, took 5.4 to 10.5 s to load, depending on the machine.
Two things took that time: the replay of the journal, and then each pager's search for its guest's resident pages.

## The replay

These times are for one disk with the full index, on a busy 32-core machine.

| Design | Seconds |
|---|---|
| One thread applies each change as it would in service | 7.5, 7.4 |
| Runs of pages are loaded in bulk into empty parts of the table | 8.1, 7.2 |
| **Each VM's changes go to a worker, live bytes are counted once at the end, and the next extent is read ahead** (6811ee9) | 2.6, 3.3 |

The second design was never committed. It rested on a wrong guess: that a replay mostly reads a checkpoint. This log of 2 GB had none. While an index grows, its log is no longer than a checkpoint would be, so none is written.
The log was all small changes, a few pages of one VM after a few of another. For the same reason we did not build checkpoints in the tables' own layout: in the steady state, too, over half of a log can be changes.

So the third design speeds up changes. One VM's table depends on no other's. The loop reads only the first bytes of a change, to learn its VM, and appends it to that VM's queue. Joined Protocol Buffers parse as one message,
so a worker parses 128 KiB of changes at once. Live bytes are common to all VMs, and are therefore not kept up during the replay. The last two commits are applied in the ordinary way, since a start may have to undo their writes.

The loop is now the limit. Of its time, 25% goes to copying and comparing frames, 20% to their checksums, 15% to page faults and wake-ups, and 13% to routing changes.

## Finding the resident pages

A new pager asked the kernel, with `SEEK_DATA` and `SEEK_HOLE`, before it served a fault.

| Way | For each resident page |
|---|---|
| `lseek` | 100 ns, or 8 s of CPU for a Kestrel host. Scattered holes add two system calls each |
| `mincore` | 90 ns |
| `cachestat` | 40 ns, but it only counts, and needs Linux 6.5 |
| Serve faults at once, and adopt each 2 MiB when it is first needed (on paper) | Every thread that installs a page would have to check first |
| **A bitmap in the notes that the guest keeps** (187bec0) | No system call |

A page's bit is set before it is installed and cleared after it is punched, so a crash can only leave a bit too many. That would lose data only if the page is saved, so the few such pages are looked up.
Any other surplus shows when the bits are counted against the memfd's blocks, and the pager then searches as before. The bit shares a cache line with the saved bit, which a fault reads anyway.

## What is left

[Scale](689-figures-before-the-fixes.md#large-guests) has the results. A restart is still in proportion to the log, and a full host's takes more than a second. Workers could check the frames too.
To avoid the replay, the tables would have to live in shared memory that outlives the daemon. Then they would also outlive the bug that crashed it, and a change that the crash interrupted would have to be repaired.
The full index was measured with all pages on local NVM, with the log in the page cache, and without a long history of small commits.
