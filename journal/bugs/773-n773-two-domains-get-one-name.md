# N773: Two domains get the same name for their VMs

Found by a developer who followed up a suspicion of the outside review.

## How it showed

An outside review suspected it. Of two paged domains whose names were not ASCII, and of one length, the second did not start: "a guest named ______ runs on this host". Nor did one whose name had over 64 bytes.

## Cause

Each byte that a VM's name cannot have became `_`.

## Fix

A name that has to be changed or shortened gets a checksum of the original as its suffix.

## Test

`libvirt_test.DomainLifeTest.test_domains_run_side_by_side_whatever_their_names`. It fails without the fix.

## Cost

A VM that was added beforehand for such a domain must be added again, under the new name.

## Attack

Only read. Two names still meet if one is chosen to equal the other's changed name, checksum included. The second domain is then refused, as before.
