# N785: A core dump holds secrets

Found by a developer who followed up a suspicion of the outside review.

## How it showed

The outside review suspected it, and had no script. A daemon that got SIGABRT, as from systemd's watchdog, dumped core. A host's memory holds its secret and plaintext pages, and every node's holds its key.

## Cause

Nothing forbade a dump.

## Fix

`tierswap` marks itself as not dumpable before it reads any file, for daemons and commands alike; a command may hold the authority's key. A limit on the size would not do, since the kernel ignores it when it pipes a dump to a program. A QEMU that `tierswap run` starts is dumpable again, and its paged memory was already left out of dumps.

## Test

`daemon_process_test.CoreDumps`. Without the fix the kernel reports a dump.

## Cost

A crash leaves only the stack that the daemon logs. Only root can attach a debugger to a daemon, or list its descriptors.

## What failed

Nothing.

## Attack

Run: a host daemon that is not root served a swap disk and a memory guest across crashes. etcd itself is dumpable again after the exec, but SIGABRT, SIGSEGV, SIGQUIT and SIGSYS each made it exit without a dump. It would dump with `GOTRACEBACK=crash`, which nothing here sets.

Read: the supervisor and the proxy are forked without an exec, and stay undumpable. A daemon that is not root can no longer write its own `oom_score_adj`; the packaged unit runs as root and sets it anyway.
