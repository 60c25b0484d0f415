# 262 A guest frees pages by asking the daemon

This replaces the free window of [162](162-telling-a-free-from-an-unmapping.md), and the replayed events of [025](025-what-outlives-the-daemon.md).

## The problem

A free used to be `MADV_REMOVE`, which the daemon saw as an event of the userfaultfd. But the kernel reports every `MADV_DONTNEED` in the same way, and [tracking](261-learning-of-accesses.md) makes
hundreds of those a second. Each would wait for the daemon to read it, and make `UFFDIO_COPY` fail until then. A [fault thread](260-a-thread-for-each-guest.md) would also have had to order each event against its own installs.

## Options

**Keep the events.** On paper only, for those reasons.

**Turn the events off, and send a free over the guest's socket. Chosen.** The guest waits for the answer, and asks each new daemon again until it has one. Only the pager ever punches the memory.
A free still waits for no sync and never for the pool, because it only clears the pages' saved bits and punches them.

This removed the second mapping, the events that were kept for the next daemon, and the state in which the memory refused installs. The attach protocol became version 3.

## What it cost

A free takes a round trip through the host's loop, and waits while the daemon is down, as the event did. A client that punches the memory itself is stopped when the pager notices, since the pager can no longer tell what the hole means.
