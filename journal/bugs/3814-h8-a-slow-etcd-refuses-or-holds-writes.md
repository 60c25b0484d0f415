# H8: A slow etcd refuses writes, and a silent member holds them up

An independent tester (a model) found it. **It is open:** no fix has been tried.

## How it shows, and why

With two pool nodes in reach, etcd records each overwrite of a pool page. If its drive is slow, overwrites get ENOSPC beside free room. If one machine with a member and a pool node falls silent, they wait for over 3 s, where 1 s is promised.

A change in etcd counts as failed after a fixed 3 s, and only then is another member asked. Only slow calls to pool nodes count as progress.

## A fix to try

Let etcd's timeouts follow its answers, ask a second member early, and count a slow answer as progress.

## Test

Both are times, so they are in `tests/limits/slow_etcd.py`. They pass with a quick drive, and if only the pool node is silent.
