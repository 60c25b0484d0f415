# S2: One pool node's key harms any host

## How it showed

With one pool node's key, even a retired one's, a caller fences a host, replaces its catalog, or overwrites its segments.

## Cause

A pool node believes any peer about a host's epoch, catalog and generations, and a host gives up its disk on one reply.

## Fix

Open. No fix has been tried yet. Hosts should sign those three, and give up a disk only on proof. The operator should sign retirements.

## Test

`open_security_bugs_test.OnePoolKey` is expected to fail.

## Cost

None so far.

## What failed

Nothing.

## Attack

Not attacked yet.
