# C12: One silent name server keeps a host from etcd

Found by the outside review.

## How it showed

With the first of two name servers silent, each lookup took 5 s. A rebooted host never reached etcd.

## Cause

Each new connection looked the name up, gave up after at most 3 s, and threw the late answer away. The lookups also piled up on one thread.

## Fix

A client keeps the last answer, and has at most one lookup running. A request waits for a lookup only if there has never been an answer. An IP address needs none.

## Test

`slow_names_test`, which needs root. Without the fix the host still waited after 120 s. The review's script `one_silent_nameserver` no longer sees the bug.

## Cost

After a name has moved, one more connection goes to the old address. A command that runs only briefly still gives up on its first lookup, and says that etcd did not answer.

## What failed

Nothing.

## Attack

Read only. A connection between nodes also looks its name up each time, but sets no time limit on that, so it is only slow. No break was found.
