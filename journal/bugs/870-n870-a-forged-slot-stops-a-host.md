# N870: A forged slot stops a running host

Found by a reviewer who attacked another fix.

## How it showed

In an attack on [S2](552-s2-one-pool-key-harms-any-host.md), a pool node that was broken into showed summaries whose slots named a page beyond its VM, or a record beyond its segment. The host's daemon aborted. The node can make a host read a summary at any time, by calling the segment outdated, so one pool key could stop every host again and again.

## Cause

A slot has only a checksum, which any holder can make. The host looked its page up in the page table, and cut its record out of the segment, without checking either range.

## Fix

A slot whose record does not lie within the segment counts as damaged, so the other copy is read. In a recovery, so does one whose page lies beyond its VM. A running host passes over such a page where it looks it up, since the VM may be added after the summary was read.

## Test

`SlotsOutOfRange.*`. Each of the three aborts without the fix.

## Cost

None.

## What failed

Nothing.

## Attack

Run, with six seeds: a recovery from slots that are in range but overlap, repeat pages, and have odd lengths and extreme versions, then a reboot and an overwrite of every page. The host never stopped. Read: each use of a summary's pages in the mover.
But a forged version makes a VM read another VM's page ([N890](890-n890-a-forged-slot-reads-another-vms-page.md)).
