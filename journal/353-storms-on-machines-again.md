# 353 Storms on separate machines, again

## The problem

On 100 machines, admitting 3,000 VMs had taken 17 s and removing them over 50 s. Swap-outs had a p99.9 of 230 ms, and grants a p99 of 109 ms. We had blamed the processors of the hosts and of etcd's members.
[Scale](689-figures-before-the-fixes.md#on-separate-machines) has the new figures.

## Admitting and removing

These now take 4.3 s and 7.2 s. Three things have changed, and we did not measure them apart:

- Adding a VM takes four requests to etcd, not seven ([303](303-admission-and-waiting-for-room.md)).
- Removing one takes three, not five, since its record is now erased without being read first.
- **The members had four cores, not one.** Each kept about two busy, so one core would still miss the aim for admitting.

One transaction for all of a VM's keys would save one more request in adding and two in removing. We did not build it, because the proxy in front of etcd would have to authorize a new form of request, and the aims are met without it.

## Grants, and a wrong guess

We expected the hosts' single cores to be the limit again. But the median host was only a third busy during the storm, and a pool node's loop a fifth. So in the second run we timed the machines themselves, from twenty hosts:

| ms: p50, p90, p99 | Before the storm | During its uploads |
|---|---|---|
| A TCP round trip that a pool machine's kernel answers | 2.2, 3.3, 5.9 | 2.4, 15, 39 |
| Writing and syncing 4 KiB | 0.7, 1.2, 2.9 | 0.8, 1.5, 3.7 |

Grants had a p50 of 3.5 ms and a p99 of 47 ms over the whole run. A grant is one round trip, and needs no sync unless a reservation changes, so the network accounts for most of that.
Its tunnels carry all of a machine's packets, and a connection of its own does not get a grant past the uploads. The probe ran on the hosts' busy cores, at a raised priority, so it may include some waiting for those.

We changed nothing for grants. No write waits for one, since a node takes a put beyond the grant if it has room. Faults from the pool do wait, and had a p99 of 24 ms.
The next thing to try is to pace uploads, so that they leave no queue in the network.
