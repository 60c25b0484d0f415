# K16: After a general power cut, one dead pool node keeps every host from serving

Known as a cost of [the ledger](../475-one-ledger-for-each-host.md).

## How it showed

Everything loses power, and one pool node of three does not return. The host waits for it to answer or be retired.

## Cause

A cold start of etcd may have been on old disks. So the host cannot trust the set of witnesses that etcd names, and hears every pool node (rule 12).

## Fix

Open. The wait stays, since Spin finds a stale page with each shorter one. `test_each_rejected_shorter_wait_gives_a_stale_page` keeps two of these searches, and each instance passes with the full wait.

- **All nodes but one** (`TRY=ALL_NODES_BUT_ONE`). Of three nodes, two record a write. The power fails. The host and one of the two come back on old disks, which etcd cannot expose, since it has gone back too. The other of the two is the dead node. The start hears two nodes without the write, and serves the old page. With five nodes it takes two old pool disks.
- **Only the root's set** (`TRY=ONLY_THE_ROOTS_SET`), which would free the hosts whose witness the dead node is not. An old etcd may have forgotten that the node became one.

More evidence does not help. In that history, each machine that answers holds exactly the bytes of a plain power cut just before the write, whatever we make it store. Only the silent node differs, and the fault model excuses nothing that could have been asked for.

Left to try: serve new paged guests during the wait. They need no evidence, but their VMs do. An admission writes a head and a manifest, and a first demotion a catalog, and each would outrank what the silent node holds. So it needs a run that records nothing, uses only local NVM, and is judged later with its guests attached. That was not built.

One `pool rm --force` of the dead node ends the wait of all hosts.

## Test

`LedgerLimits.AHostStartsAfterAGeneralPowerCutThatKillsOnePoolNode` is expected to fail. In the simulator it failed with all of 12 seeds, and passed when the node returned.
