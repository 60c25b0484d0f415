# A write is refused only once a recovery would find its page again

## The problem

An outside check paused two of three pool nodes, and overwrote a page that lived in the pool. The write was refused after ten seconds. Then the host lost its disk, and the page, which had two good copies, was unreadable.

Before a pool page changes, a catalog without it must be on two nodes ([002](002-the-catalog.md), rule 3). That catalog had reached the pool, although the host never heard so. The next catalog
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

1. A catalog leaves a slot out only if its two nodes have stored another within the last 20 ms. Otherwise they first get one that leaves out nothing new. So a write that arrives after the pool has gone is never in doubt,
   and is refused on time with or without etcd. A busy host pays nothing for this, and an idle one a second round trip.
2. A write that was caught in flight is refused once a later catalog is acknowledged, or once etcd holds a note: "if no catalog is higher than this one, these slots are current". A recovery applies such notes.
   A note never has to be taken back, because the page changes only after a higher catalog.

That leaves writes whose catalog was on its way at the instant when the host lost both the pool and etcd. They wait, unanswered, until either is back.

A memory guest never waits for a note. It keeps a page whose swap-out is refused, so the stored copy no longer matters.

## A case that we nearly missed

A write can also be refused after its catalog was acknowledged, if local NVM has no room. It takes the same path. And a second write to the same page may be waiting for room, already cleared by that catalog.
A note would then be false, so the first write leaves the slot to the second.

## What a review found in the first version (e1e9f98)

| We had assumed | What happened | Now |
|---|---|---|
| A ping to both nodes is enough of a question | Nodes that answered pings but could not reach each other put every new write in doubt. With etcd down too, none was ever refused | The question is a real catalog, which also removed the pinging code |
| One record in etcd holds a shard's notes | It outgrew the 16 KiB that a member's proxy accepts. In one run of three, 28 of 128 writes stayed unanswered with etcd up | Notes are packed, 128 to a key, and each key is created once. The simulator's etcd now has the same limit |
| Background work has no client, so it needs no note | A promotion that was given up left its page out of the catalog for the whole outage: a mere read lost the page at 22 of 40 instants | Every change that is not made leaves a note. Only a client's refusal waits for it |

## How it is checked

The simulator used to excuse the loss of any page that had been asked for. It now holds a refused write's page to outlast the host's disk. A script also cuts the host off at every tenth of a millisecond during one overwrite.
