# 854: A test took one `status` for the whole

Found by running the process tests on a crowded machine.

`libvirt_test.DomainLifeTest.test_domains_run_side_by_side_whatever_their_names` once counted none of its six VMs. It read them from a single `status`, which waits 1.5 s for the nodes.

With a host paused, `status` lists that host's VMs from etcd, and marks them as silent. With etcd paused too, it lists none. Both times it says UNHEALTHY, and HOST_DOWN with "no answer in time". So `status` told the truth, and the test did not look.
The failed run kept no copy of the answer, so that it was late is inferred.

`Cluster.served_vms` asks again until every host has answered and serves, and then returns that one list. It does not wait for the list to be right, so a wrong one still fails at once. An empty list can no longer come from a silent host, which makes the tests that demand one stricter.
Six other test files read the list in the same way, and use it too.
