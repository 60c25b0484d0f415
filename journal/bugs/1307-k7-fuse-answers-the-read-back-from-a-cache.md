# K7: A FUSE file system can answer the read-back from a cache

A known issue of release 0.2.0.

## How it showed

By reading only. An eviction reads an unchanged page's stored copy with direct I/O before it drops the page. A FUSE server may answer that from a cache, so a copy that has gone bad would pass. A host did start on such a file.

## Cause

A node refused only those file systems that reject direct I/O, or say that they ignore it. On FUSE the flag bypasses this kernel's cache, and what the server does with it is unknown.

## Fix

A node refuses an NVM file on FUSE. For the same reason it refuses NFS, SMB, 9p and CephFS. A block device on any of them still counts as a drive.

## Test

`tests/recovery/fuse_test.py` puts a host's and a pool node's file on FUSE. It fails without the fix. The network file systems were not tried.

## Cost

A node that has its file there must move it before the upgrade. A reload is refused, and leaves the old daemon serving. An overlay whose upper layer is FUSE is not recognised.

## What failed

On paper: timing a read, which cannot tell a cache from fast NVM. Writing each page again at its eviction would mend the read-back, but not the other reads that must reach the drive, such as a retry or a scrub.
