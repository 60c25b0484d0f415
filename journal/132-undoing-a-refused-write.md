# A write is refused only once a recovery would find its page again

## The problem

An outside check paused two of three pool nodes, and overwrote a page that lived in the pool. The write was refused after ten seconds. Then the host lost its disk, and the page, which had two good copies, was unreadable.

Before a pool page changes, a catalog without it must be on two nodes ([02](02-the-catalog.md), rule 3). That catalog had reached the pool, although the host never heard so. The next catalog
would have listed the page again, but the pool was out of reach until the disk had gone.

## What cannot be done

Suppose that the host has sent that catalog, and then hears nothing from anybody. If the catalog arrived, refusing the write is wrong, as above. If it did not, accepting the write is wrong: after the loss of the disk the old contents
would come back. The host cannot tell which. More rounds of messages only move the doubt to the last one. So a write in that state must get no answer until somebody can be told. The aim is to make that state rare.

## Options

| Option | Trouble |
|---|---|
| Send the new contents with the catalog (on paper) | A refused write would then come back after a recovery, which is worse |
| Let the omission expire unless it is confirmed (on paper) | The confirmation is again a last message that may be lost |
| Always wait for the pool (on paper) | Under load, every outage of the pool catches some writes, and they would outlast their hold |
| **Ask first, and use etcd as a witness. Chosen** | Two small mechanisms |

1. A catalog leaves a slot out only if its two nodes have just answered: the last catalog within a millisecond, or else a ping. So a write that arrives after the pool has gone is never in doubt, and is
   refused on time with or without etcd. A busy host pays nothing for this, and an idle one a round trip without a sync.
2. A write that was caught in flight is refused once a later catalog is acknowledged, or once etcd holds a note: "if no catalog is higher than this one, these slots are current". A recovery applies such notes.
   A note never has to be taken back, because the page changes only after a higher catalog.

That leaves writes whose catalog was on its way at the instant when the host lost both the pool and etcd. They wait, unanswered, until either is back.

A memory guest needs none of this. It keeps a page whose swap-out is refused, so the stored copy no longer matters.

## A case that we nearly missed

A write can also be refused after its catalog was acknowledged, if local NVM has no room. It takes the same path. And a second write to the same page may be waiting for room, already cleared by that catalog.
A note would then be false, so the first write leaves the slot to the second.

## How it is checked

The simulator used to excuse the loss of any page that had been asked for. It now holds a refused write's page to outlast the host's disk. A script also cuts the host off at thirty instants during one overwrite.
