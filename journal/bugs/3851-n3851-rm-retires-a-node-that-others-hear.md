# N3851: `host rm --force` retires a host that the cluster hears

**How it showed.** An independent tester (a model) cut only the link from the operator's machine to a host. `status` suggested `host rm --force`, which went through while the host wrote to etcd and the pool. Both of its guests lost their memory.

**Cause.** The command asked only the host whether it lived.

**Fix.** If the host is silent, the command listens through others, and refuses if a pool node has had a request from it since the command began, or if its root in etcd moves. `pool rm` had the same gap, and now refuses a silent node that a host reaches.

A rule of "heard within the last 15 s" would need no wait, but would refuse a host that the operator has just stopped. So the command waits for a later sign, and only while a pool node has heard the host recently.

The simulator leaves this check out on purpose. It retires living hosts to show that they are fenced, which must hold whenever nobody happens to hear one.

**Test.** `unreachable_removal_test`, with a firewall rule that only the command meets.

**Cost.** Removing a silent host takes 4 to 6 s longer, and up to 17 s in all if it has only just died (paper). A node that runs and cannot be reached must be stopped, or its key revoked, before it can be retired.

**During an upgrade.** Pool nodes of 0.4.0 do not say whom they hear, and the first fix took that for "nobody". An independent tester (a model) retired a living, idle host that way, in 2 runs of 2. A node's silence about the host now counts only if it runs the command's own release, and any other gets the order refused. So a host that dies in the middle of an upgrade is retired after the pool nodes' step, or with the earlier command. The test is `test_pool_nodes_of_the_fourth_release_cannot_say_whom_they_hear`.

**Limits.** An idle host without a pool writes nothing that the command could see. Nor is a pool node waited for that the command cannot reach, even if it reaches none: a host must be removable beside a dead pool, and a refused connection does not show which of the two it is.

## Seen in a soak

One soak in ten of `test_pool_nodes_of_the_fourth_release_cannot_say_whom_they_hear` retired the living host. All daemons had been stopped for 3.8 s, and the command for 4 s just after. By reading, no pool node answered that one round of questions, and the loop takes an empty round for "nobody hears it". **That is open.** Left to try: ask again until the command's own deadline, and refuse if a pool that exists has never answered.
