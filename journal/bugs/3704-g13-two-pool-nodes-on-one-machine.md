# G13: Two pool nodes on one machine hold both copies

**How it showed.** An independent tester (a model) added a fourth pool node on the first one's machine, with another port. Nothing warned, and that machine's loss cost 30 of 200 pages.

**Cause.** `init` and `pool add` compared addresses with their ports.

**Fix.** Both refuse a pool node on a machine that has one. They compare names and IP addresses in any spelling. `up` and the laboratory's `bench init` are for trials, and are exempt. For a cluster that has this layout already, `status` reports SHARED_MACHINE.

We considered choosing pairs by machine. That would reach the uploader, repair, rebalancing and the accounts of capacity, for a layout that md or LVM gives with one node.

**Test.** `input_test`, and `shared_machine_test`.

**Cost.** A second drive in a pool machine needs md or LVM.

**Limits.** No name is looked up, so two different names or addresses of one machine pass. The package has one unit and one config for a machine's pool node, so such a second node has to be installed by hand.
