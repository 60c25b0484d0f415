# N1930: A host or pool node aborts when epoll takes no more descriptors

Found by a developer (a model) who made each kind of system call fail in running daemons.

## How it showed

With `epoll_ctl` failing as it does at `fs.epoll.max_user_watches`, the next NBD client ended the host daemon, and the next caller ended a pool node.

## Cause

Asio's constructors that take a descriptor throw if they cannot register it. `Watch`, the TLS listener and `TlsStream::move_to` used them.

## Fix

A TLS connection is turned away, and its caller tries again. A `Watch` registers at its first wait, and tries again every 250 ms.

## Test

`failing_calls_test.Shortage.test_of_room_in_epoll`. It preloads a small library, because strace would also fail the `epoll_ctl` by which Asio wakes a loop, which the kernel never does.

## Cost

A new client waits until epoll has room. Open connections are not affected.
