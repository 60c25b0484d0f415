# N682: A start on an empty folder takes pages out of the pool

Found by the independent check of the promises.

## How it showed

In [the campaign](../680-checking-the-promises-from-outside.md), under the fault `disk-returns`, with an overbooked host that had filled the pool (seeds 69019 and 69027).
The host ran for two seconds on an empty folder, and no client reached it. Then the folder was thrown away, and the intact disk came back.

That disk counted as old and gave up its local pages, which was then the open part of [L4](524-l4-a-disk-that-comes-back.md). But pages that had two copies in the pool before the mistake were errors too.
In seed 69019, `status` showed 6,410 pages of two VMs in the pool before, and 5,039 after. Seed 69027 lost pool pages in this way three times. No read was wrong. It breaks P1, P5 and P28.

## Cause

A host that is short of room in the pool takes pages back to its own NVM, if that has room to spare (`Compactor::take_back`). A host that has just recovered has an empty disk, and so takes back as much as fits, within a second.
The pool's copies are then deleted, and the only one is on the disk that the operator is about to remove.

The samples of `status` show the pages move from the pool to the local tier during that run. The scripted test below passes once `take_back` is switched off.

## Fix

A host that has recovered takes nothing back until a guest has written or freed a page. It does not compact either ([L4](524-l4-a-disk-that-comes-back.md)).

## Test

`UnevenHosts.AStartOnAnEmptyDiskByMistakeTakesNoPageOutOfAFullPool` fails without the fix. This first showed it, and takes three minutes:

    tests/campaign/run.py --seeds 69027 --faults disk-returns --seconds 60 --plan '{"fill":1, "flood":true, "dense":50, "pool_nodes":3, "pool_mib":40, "write_us":20,
      "hosts":[{"mib":8, "dram":"4MiB", "overbook":1, "policy":"heat"}, {"mib":6, "dram":"256KiB", "overbook":4, "policy":"heat"}]}'

It passes now, with 21 returns. The campaign's complaint was the same as for L4. The pool pages are told apart by `pool_bytes` in the kept history's samples of `status`.

## Cost

In an overbooked pool that is full, an idle host that really has lost its disk keeps its pool pages where they are, and a neighbour may be refused for want of that room. It keeps no more than it had before the loss.
That cannot be avoided: the host cannot tell a lost disk from a mislaid one, and a page that it takes back has no other copy.

## What failed

Nothing. Switching `take_back` off for every host is no fix, since a neighbour with no room is then always refused.

## Attack

Only read: a recovered host neither compacts nor takes back before its first change, also after a restart, and uploads nothing of its own. So it holds no more room than before the loss.
One host took part in [the random swaps of disks](524-l4-a-disk-that-comes-back.md#attack), so those never took a page back.
