# U16: The metrics name each VM to any caller

**How it showed.** [Entry 3083](../3083-from-an-alert-to-the-tenant.md) turned the series for each VM on by default. An independent tester (a model) noted that any machine which reaches a host then learns each domain's name, memory and stall without a key.

**Fix.** Only a caller on the host's own machine gets those series, unless the config says `public_vm_metrics = true`. Others get the host's sums.

| Option | Verdict |
|---|---|
| Turn `vm_metrics` off by default | Every config that 0.4.0 wrote says `true`, so those hosts would go on leaking |
| Serve them with mutual TLS | Prometheus would need a key that can remove VMs |
| Go by the caller's address | Chosen. It covers existing configs, and a standalone host's own Prometheus keeps working |

**Test.** `private_metrics_test`, with two network namespaces.

**Cost.** A Prometheus on another machine loses those series until the operator sets that. The alerts still fire, without the VM's name.

**Limits.** A proxy on the host counts as local, and so does a guest with QEMU's user-mode networking, which reaches every loopback port of its host. `vm_metrics = false` covers those. Any host's key still sees every guest's memory use, and silent callers can still push a scraper out.
