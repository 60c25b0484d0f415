# 3083. From an alert to the tenant

## The problem

In a trial as a new operator, the alert for thrashing named no VM, since series for each VM were off. With them on, a tenant's label changed from `web@0` to `web@1` at each migration, and nothing could be joined with a cloud manager's UUID. No panel showed DRAM or the cause of a stall. An unpaged guest showed neither in the metrics nor in `host ls`.

## Choices

| Question | Options | Choice |
|---|---|---|
| Where do the name and the UUID come from? | The census of `/proc`, or the guests' records | The records. They also list a guest's DIMMs, and do not wait for a QEMU that hangs. A domain with odd characters shows under its VM's spelling of them |
| Labels on each series, or one series to join with? | | Labels. The alert then has them without a join |
| How is a cause shown? | Ten series of 0 or 1, or only those in force | Only those, or `none`. A VM has 12 to 14 series, and no histogram: 144,000 for 12,000 VMs, against 252,000 (paper) |
| Series for each unpaged guest? | | No. Any user can start QEMUs, so their number has no bound. The host has two sums |
| How old may the census be? | A fresh one can take 2 s, and `/health` uses the same report | A scrape waits 50 ms, and then takes the last one. Callers start at most one look a second |

## The price

The metrics port asks for no certificate ([076](076-who-may-write-etcd.md)), and now names VMs by default. It also gives away their UUIDs, by which a migration's two ends know each other ([493](493-what-follows-a-guest.md)). Whoever reaches the port, and also has a host's key or may start guests, can read a guest's limits and which of its pages are hot. No page's contents are at stake. That understated it, and the metrics now show only the start of a UUID ([3290](3290-a-uuid-in-the-metrics.md)).

We considered serving these series only on the port with mutual TLS. Prometheus would then need a scheduler's key, which can remove any VM, so that is worse without a new kind of key. A config that an earlier release wrote says `vm_metrics = false`, so an upgrade discloses nothing by itself.

The dashboard's queries run in Prometheus in a test. It has still not been opened in Grafana.
