# N3710: `up` kills the daemons of a cluster that `init` made

**How it showed.** An independent tester (a model) read that `up` accepts such a folder, and kills whoever holds its nodes' locks as leftovers. It does, if `init` was given the folder's own `run` as `--runtime`.

**Cause.** `up` knew its own folders only by where their runtime folders lie.

**Fix.** It goes by the cluster's name, which begins with `local` only if `up` chose it.

**Test.** `input_test`.

**Cost.** None.
