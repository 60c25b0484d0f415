# N900: A domain's swap disk gets its old quota back on another host

Found by an independent tester who read the code.

## How it showed

`vm set` changed the quota of a domain's swap disk. When the domain was started on another host, or migrated there, its transient VM had the earlier quota. So writes within the quota that was set were refused, and a lowered quota was lifted (P51).

## Cause

The quota came from the domain's XML, which `vm show --libvirt` had printed before.

## Fix

A migration's target asks the source's daemon, and each proves that it knows the domain's UUID ([531](../493-what-follows-a-guest.md)). A domain that boots on another host goes by its XML.

## Test

`launch_test.TransientDiskTest`.

## Cost

None.

## What failed

The host looked the quota up in etcd: that of the domain's transient VM on another host, or else that of the VM which the XML names. That let one host's key harm domains on others, which is worse than the old bug, so it was undone.

## Attack

An independent tester found two new bugs in that fix. A VM that was left over on a host which was down gave a migration's target 2 MiB, where the named VM and the XML both said 6. And a third host's key, by writing a record under a free name, set the quota of a domain that moved between two others, or made its target refuse it (P68).
