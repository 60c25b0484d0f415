# NBD: no late writes, and bounded memory

These options were compared on paper; only the chosen ones were built.

## A write from an old connection must not land late

A client loses a connection with a write unanswered, connects again, and writes the page anew. The first write may
be waiting for room, or still lie unread in the old socket.

| Option | Trouble |
|---|---|
| A new connection closes the others | nbdcopy and the kernel use several at once |
| A new connection waits until the closed ones have drained | A held write delays it by 10 s; and a client may resend on a connection that it already has |
| **Changes to a page run in order of arrival, and a change may arrive only while its socket is open** | Chosen |

If the socket is open when a change takes its place, the client has not yet given up on it, so the rewrite comes
later and queues behind. That is a `poll` for each change, which is skipped when the previous change came from the same
connection: with one connection, always. A client that has only shut down its sending side still gets its answers.

## Requests of any size

A write is taken in pieces of 64 KiB, each with its own place in the order. Taking one place at the header would let a
client that stops in mid-write block those pages for everyone; taking it at the end means holding the whole write.

A read cannot be streamed, because the reply's header says whether it worked and a lost page must be an error. Structured replies
would allow it, but the kernel's client has none. So a connection may hold 4 MiB, and one connection of a VM at a time may go over
that for a single long read. If it then takes nothing for a second while another waits for that turn, it is cut off.

The price: a read that is sent behind more than 4 MiB of held writes, on the same connection, waits with them.
The 4 MiB have since come under one bound for the whole host ([083](083-a-bound-on-memory.md)).
[083](083-a-bound-on-memory.md) adds a bound for the whole host, under which that can happen sooner.
