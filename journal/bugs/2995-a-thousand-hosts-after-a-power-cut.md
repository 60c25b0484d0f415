# 2995. A thousand hosts overwhelm etcd after a power cut

**Open.** It was tried once, and has no test.

## What happened

A thousand real daemons with 23,640 VMs, 20 pool nodes and three etcd members lost power together, and all started again in the same second ([2993](../2993-four-hundred-hosts-and-a-thousand.md)). The machines had four cores each.

| After | |
|---|---|
| 7 s | etcd's members had agreed on the newest log |
| 24 s | Two of them had failed to copy it: "listing: no answer in time". They began again |
| 42 to 46 s | A new era had begun |
| 55 to 71 s | The pool nodes served |
| 107 to 132 s | 365 hosts served. 33 s of that is the wait of a swap disk's host after a reboot |
| About 190 s | No further host had served, and the run was ended |

The hosts' pages were not read back, since that step ran out of time. So the run says nothing about them.

## The suspected cause

This has not been confirmed: no host was asked what it waited for, and no member was profiled.

A starting host reads the roster, its root and the era every 200 ms for as long as it waits (`Survey::registry_loop`). A thousand of them want 20,000 reads a second, and a proxy's one thread answers about 3,000. A read that takes over a second counts as failed, and is repeated on the next member.
The members also copy each other's disks and confirm each other's answers through the same port and thread.

The same limit showed before the cut. When all 1,000 hosts admitted VMs at once, two thirds of them had calls fail with "no answer in time", and repeated them.

## What is left to try

- Have a starting host read etcd again only after a pause that grows with the time that the last read took.
- Let a read's timeout grow while all members are late, as that of a pool read does.
- Give the members' own calls a thread of the proxy, and the nodes' calls several.

Until then, start the hosts of a large cluster in groups, once the pool serves. That has not been measured either.
