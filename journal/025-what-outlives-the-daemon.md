# A hole's meaning is kept with the guest, not in the store

## The problem

A guest outlives its daemon. The next daemon finds a memfd with holes, and a store with pages, and must
say of each hole whether it is zeros or the stored page. Three cases get that wrong if the store is simply
believed:

- The guest freed the page, and the daemon died before the free was durable.
- The guest is new, and the stored page is its predecessor's.
- The host lost its disk. Every page then reads as lost, also those that the guest never wrote.

## Options (on paper; only the last was built)

**Make the guest wait until the free is durable.** It cannot be done: reading the event is what lets the
guest go on, and the kernel offers no way to look without reading. It would also put a sync, or an
unreachable pool, into every free and every guest's start.

**A list of pending frees in the runtime directory,** cleared as they become durable. It needs a bound, so
a cut-off pool would in the end stall frees; and a second mechanism to tell a new guest from an old one.

**One bit a page, in a memfd that the guest holds open for the daemon. Chosen.** The bit says "this hole is
in the store". It is set after the acknowledgement and before the hole is punched, and cleared by a free.
A new guest's bits are clear, so it starts from zeros without a write or a wait. The bits live exactly as
long as the memory that they describe. Freeing in the store becomes housekeeping that a crash may interrupt
anywhere: the next pager sees which stored pages have no bit, and frees those.

It also gives a check for nothing. Pages of zeros are never stored, so a page with its bit set that the
store calls zeros has gone missing, and the guest is stopped.

## What is left of the race

The daemon can still die between reading a free and clearing its bits. So events are read straight into
that same memfd, and a new daemon replays what it finds there.

The event comes before the guest's own hole punch, and nothing tells when that has happened. So the daemon
punches too, before it counts the frames as vacant; and a fault on a page that it believes resident is
checked with `SEEK_DATA`, since the guest's punch may have come after a new page of zeros went in.

## A wrong guess

We first meant to tell guests apart by a token in the runtime directory. That lets a new guest in while the
old one is between daemons, and then the old one has to be stopped. A lock that the guest holds for life
keeps the newcomer out instead, and tells a restarted daemon whether anyone is coming back.
