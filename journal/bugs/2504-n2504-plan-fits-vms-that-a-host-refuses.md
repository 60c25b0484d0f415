# N2504: `plan` fits VMs that a host refuses

Found by an independent tester (a model).

## How it showed

`plan` said that all VMs would be admitted, and the ninth of nine libvirt domains was refused.

## Cause

`plan` gave a VM 1.03 times what it swaps out. A host gives a domain that and a sixteenth of its RAM: 7 GiB of 16, not 6.2.

## Fix

`plan` calls the host's `plan_ram()`. Its new option `--quota` is for VMs that `vm add` makes, and is refused if a host would not page such a guest with it.

The default deployment therefore does not fit as it stands. These figures are `plan`'s:

| Quota | Reserved, of 45 TiB | Fits |
|---|---|---|
| A domain's default, 7 GiB | 61 TiB | With `overbook` at 1.10. The pages themselves take 10 TiB |
| 6,328 MiB, from `vm add` | Under nine tenths | Yes |

A smaller default for domains would make it fit. That spare quota is also what a guest can lend, so it was left alone.

## Test

`plan_test.Plan.test_a_vm_has_the_quota_that_a_host_gives_a_domain`.

## Open

`plan` knows nothing of `request_memory` or the limit on open files, which by default allow a host 256 VMs.
