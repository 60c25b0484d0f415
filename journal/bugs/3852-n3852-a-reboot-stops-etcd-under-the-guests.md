# N3852: An orderly reboot stops etcd under a standalone host's guests

**How it showed.** An independent tester (a model) powered a standalone host off. A guest with a swap disk froze in the middle of its own shutdown, and was killed when libvirt's time ran out.

**Cause.** Only the host's unit was ordered against libvirt's guests, so systemd stopped the etcd member first. Without a pool, each change to a swap disk needs etcd. A pool node on a machine with guests lacked the order too.

**Fix.** Once a member or a pool node is ready, it starts `tierswap-stop-order@.target`, which lies between it and the host daemon.

| Option | Verdict |
|---|---|
| `Before=tierswap-host.service` in their units | At a boot, the host and libvirt would wait for a node that waits for its peers |
| The same in a drop-in that `setup` writes | It misses clusters, and the hosts that 0.4.0 set up |
| A target that is no part of the boot's transaction | Chosen. It orders only the stop |

**Test.** `tests/debian/installed.py` writes a swap disk during a reboot. `make test` has no systemd, and so does not cover this.

**Cost.** None. After an upgrade it holds from the node's next start, or from `systemctl start tierswap-stop-order@etcd-member.target`.
