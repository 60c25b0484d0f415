# 3290. A UUID in the metrics

## The problem

Each VM's series carried its domain's UUID, on a port that asks for no certificate ([3083](3083-from-an-alert-to-the-tenant.md)). The two ends of a migration take that UUID as proof that they run the same guest ([493](493-what-follows-a-guest.md)).

## What a reader gained

A handover needs a host's key, so the UUID alone gives nothing. But a host makes the call for any of its launchers. So the UUID serves whoever may start a QEMU on any host, which includes a hypervisor that was broken into, and whoever has a host's key.

| Posing as | Gain | Seen |
|---|---|---|
| The target | The guest's limits, and which of its pages are hot, as often as it asks | A stranger of another name got the guest's weight (processes). The hot pages come by the same call |
| The source, under the guest's name | The guest arrives with the stranger's limits, if the stranger's host answers first | It arrived with 1 MiB in place of 40, in 4 of 6 arrivals (processes) |

No page's contents are at stake. The second row was overlooked in 3083, and is the worse: it makes another tenant thrash.

## Options

| Option | Verdict |
|---|---|
| Add a secret of the cluster to the proof | The stranger's host has it too, and proves on the stranger's behalf |
| Add more of the command line, such as the MAC addresses | They are short, and change at a hot-plug. And 0.3.0 knows only the old proof, which a stranger would then use |
| Add the launcher's user | libvirt runs all domains as one user by default |
| Answer only while the guest is migrating | The target needs the limits before the source begins. It does not stop a false source |
| No UUID in the metrics | Two tenants' domains may have one name |
| **Show only its first 13 characters** | Chosen |

The label is `uuid_prefix`. Its 48 bits tell 30,000 VMs apart, but for a chance of two in a million, and leave 74 random bits to guess (paper). The protocol is as it was, so migrations from and to 0.3.0 are too. `tenant_metrics_test` completes what the metrics show to a UUID, and must not get the guest's limits with it.

## What remains

- A join with a cloud manager's series needs a `label_replace` on their side.
- The UUID is still the proof. A host's users can read it in `/proc`, another exporter may publish it, and some managers name a domain after it. One that was not drawn at random can be guessed.
