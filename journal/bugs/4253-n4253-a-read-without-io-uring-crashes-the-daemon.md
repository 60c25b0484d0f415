# N4253: A read without io_uring crashes the daemon

Found by `make test`, half an hour after the change that caused it. No release has it.

**How it showed.** `FailedReadAhead.test_it_uses_up_no_retries` got a closed connection in place of EIO, and the host's log ended in SIGSEGV. That test denies the daemon io_uring, as a container's filter or `kernel.io_uring_disabled` does.

**Cause.** The shorter queue of [4250](../4250-what-the-drive-is-given-at-once.md) ended each transfer with a wait for all runs, and that wait first looked at the ring's completions. The former loop had nothing to wait for when no run had started. Its unit tests turn io_uring off by the option, which never reaches the ring.

**Fix.** A ring that does not exist is not looked at. That test shows it.
