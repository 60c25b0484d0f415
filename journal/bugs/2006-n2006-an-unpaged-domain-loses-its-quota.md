# N2006: A revert ends an unpaged domain on a host that has filled up

Found by a developer (a model). It is what is left of [Z5](1205-z5-revert-ends-unpaged-domain-on-draining-host.md).

## How it showed

A domain was unpaged, and other VMs took the host's room. Its next QEMU was refused its quota.

## Cause

An unpaged guest's transient VM is removed, and its quota with it. The domain is paged again from its next start.

## Open

Not tried yet: keep that VM until QEMU ends. A domain with a VM of its own keeps its room already.

## Test

`ForfeitedLimits.test_an_unpaged_domain_reverts_on_a_host_that_has_filled_up` is expected to fail.
