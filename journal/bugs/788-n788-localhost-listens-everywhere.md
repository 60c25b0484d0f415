# N788: An etcd member's `localhost` listens on every address

Found by a developer who followed up a suspicion of the outside review.

## How it showed

The outside review suspected it, and had no script. With `metrics = "localhost:PORT"`, the port answered on other addresses too. It asks for no certificate.

## Cause

etcd listens only on an IP address, so every name became the wildcard address.

## Fix

`localhost` becomes 127.0.0.1. Other names still stand for every address, since a machine often resolves its own name to an address that others do not use.

## Test

`daemon_process_test.Ports`, which fails without the fix.

## Cost

None.

## What failed

Nothing.

## Attack

Its test was run again, and the change was read. Only the exact name counts, so `localhost.` and `ip6-localhost` still stand for every address.
