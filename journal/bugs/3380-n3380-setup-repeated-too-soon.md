# N3380: `setup`, repeated just after a crash, reports NO_LEASE

**How it showed.** An independent tester (a model) killed both daemons of a standalone host that had a swap disk, and repeated `tierswap setup` at once. In 8 of 8 runs on processes, it exited with 1, reported NO_LEASE and named `trust-disk`. The host was healthy 5 s later by itself, and no page was lost.

**Cause.** A host with neither a pool nor a lease gives a forgotten successor 5 s to object (`kRivalAnswerTime`). `setup` judges the host's health once, within that time.

**Fix.** `setup` waits up to 30 s for the host's lease before it judges.

**Test.** `setup_test` kills both daemons with the member's supervisor, and repeats the command. Without the supervisor's death the bug does not show.

**Cost.** Such a repeat takes 5 s longer. `status` still shows NO_LEASE during those seconds.
