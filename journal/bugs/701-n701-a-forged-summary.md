# N701: A recovery believes a forged summary

Found by the outside review, as a part of S2.

## How it showed

It is what remains of [S2](552-s2-one-pool-key-harms-any-host.md). A host loses its disk while a pool node is broken into. That node shows made-up summaries of its segments, and their pages are lost although another node has them. From reading, it could also name an older record that it has kept, and that page would be stale.

## Cause

A catalog says only which slots are current. Which page and version a slot holds is in the segment's summary, which has checksums but no signature.

## Fix

Each slot has a tag, under a key that is derived from the host's secret. It covers the segment's name and the slot's number, so a node can only show what the host once put into that very slot.
That is enough if the catalog says that the segment was never refilled.

Otherwise a former slot would pass. So a recovery wants the summary whose digest the host has signed with the copy's generation ([N700](700-n700-a-holder-destroys-what-is-refilled.md)), and that generation must be no earlier than the catalog's.

Damage to any slot spoils that digest, even if the slot is dead. So once every node has answered without the signed summary, a recovery takes a damaged one. At first it went by the slots' tags alone, and a liar could still show it former slots.

Now the catalog's entry for a refilled segment has a tag of its own, which covers the version and the place of the record in each current slot (`src/host/index/slot_sum.h`). The damaged summary must match it. Dead slots have no part in it, so mere damage costs no more than before.
The host keeps no list of a segment's pages. So it keeps a sum with one keyed term for each current slot, changes that along with the slot's bit, and rebuilds it at a start. A slot that the refusal log adds is not in the sum, so that log names its record's version.
If no node has a summary that matches, the recovery waits, as it does for any segment that it cannot read.

## Test

`HostileHolder.ShowsNoForgedSummaryToARecovery` fails without the slots' tags, and `FormerSummaries.MisleadNoRecovery` without the signature.
`FormerSummaries.ARecoveryThatIsShownNoOthersWaits` fails without the catalog's tag. So do the three cases after it, with a restart of the host, and with some or all slots in the refusal log. Each failed with all of 10 seeds.
`FormerSummaries.NorOneThatFindsEveryOtherSummaryDamaged` was the expected failure. Without the tag it lost pages with 6 of 10 seeds, but not with its own.
For one run of 400 simulated seeds, each refill and each recovery also compared the sum with the summary that it had read. They always agreed.

## Cost

One short hash for each slot that is written or read, and one check of a signature for each summary that a refill or a recovery reads from a refilled segment.
If the only copy in reach has a damaged dead slot, and its segment was refilled, a recovery now waits for the nodes that are down. It used to go on.
A tag has 32 bits, and each guess at one takes a read by the host.

The catalog's tag changes all three formats. It takes 6 bytes for each refilled segment, and a SHA-256 of one block whenever its entry is sent. An entry of the refusal log has 48 bytes in place of 40.
The host keeps 8 more bytes for each segment, and hashes 16 bytes whenever a page enters or leaves the pool, and for each pool page at a start. No benchmark was run.

The terms are XXH3 with a secret seed, which is no cryptographic hash. So no term or sum leaves the host, and a liar can only guess.
The refusal log does not name a record's place. If one version of a page was put into the same slot twice, a liar can show the former place for such a slot. That page is then an error, and never stale.

## What failed

On paper: refusing every damaged summary would cost good pages after mere damage, with no liar at all.
Comparing the two holders' summaries fails too, since a liar can plant a third copy, and a record that authenticates may be a dead one.

## Attack

On real processes, a host lost its disk over 30 times after refills, kills and bad blocks in the pool, sometimes with a pool node down. Each recovery brought back as many pages as had been in the pool, and none was stale.
Each of the first two tests fails with its check switched off. Liars, and the wait beside a damaged summary, were only read.

The same lie also stopped a running host ([N870](870-n870-a-forged-slot-stops-a-host.md)), and gave a VM another VM's page ([N890](890-n890-a-forged-slot-reads-another-vms-page.md)). Both are fixed.

The catalog's tag was run twice on real processes, in a full pool of two after over 1,500 slots had been refilled. Over 40 dead slots were damaged in both copies, and the host lost its disk. Each recovery ended within seconds, with exactly as many pages as had been in the pool, and none was stale.
The sum's upkeep beside withheld slots and the refusal log was only read, and no liar was run beyond the tests. Nothing was found.
