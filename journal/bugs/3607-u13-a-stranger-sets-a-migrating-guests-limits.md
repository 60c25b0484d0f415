# U13: A stranger who knows a UUID sets a migrating guest's limits

Found by a developer (a model), on real processes; see [3290](../3290-a-uuid-in-the-metrics.md).

## How it showed

A stranger started a QEMU with another guest's name and UUID on a third host. That guest then arrived with 1 MiB in place of 40, in 4 of 6 migrations.

## Cause

The first host that proved the UUID was taken for the source. On one host, the first guest by name was.

## Fix

The target hears every host that it has asked, for up to 5 s. If two disagree on the limits, it takes neither's, nor their hot pages, and logs both hosts. The guest gets those of its preset or domain, or those that it last had there. A host on which several guests match names none.

## Test

The first two tests of `false_source_test` fail without the fix.

## Cost

A migration starts 5 s later if a silent host has a VM of the guest's name. So does that of a renamed or unpaged guest, if any host is silent.

## What is left

- The stranger can still make a guest lose the limits that were changed while it ran, and read its hot pages.
- **N3609 is open,** and its test is expected to fail. The stranger's answer stands if it is the only one. That is so if the true source's daemon is silent, or has no VM of that name: the guest is unpaged there, or is being renamed.

## What failed

On paper: distrusting any answer beside a silent host. A dead host keeps the VMs of guests that were restarted elsewhere, so those would lose their limits at each migration. And asking all hosts each time, which would have every migration wait for any dead one.
