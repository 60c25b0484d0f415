# G2: A guest that uses SVM arrives paged, and is reset

Found by an independent tester (a model), under an emulated KVM.

## How it showed

An unpaged guest with `-cpu host` had turned SVM on. It migrated into a paged QEMU, which lacked the feature. The migration completed, and the guest started again from its reset vector.

## Cause

KVM refuses such registers, and QEMU 7.2 ignores that. The guest should have arrived unpaged, but three parties shared that decision.

| Way | Why it was paged | Fix |
|---|---|---|
| The source got a VM, and then could not page | Its record was handed over as long as QEMU lived | Only the record of a guest that is attached, or that `vm unpage` has released, is handed over. That also stops it from vouching against post-copy |
| `host,vmx=off` on AMD | Either feature's being off counted for both | Only the feature that KVM offers counts |
| `tierswap run`, also with `-loadvm` | It never asked | It asks [the one place](../3603-one-choice-of-paging.md), and refuses |
| A paged copy has the guest's UUID | Any guest of that UUID passed for the source | The source must have the name too |
| The target's daemon is of an earlier release | It ignored the question, and the launcher took that for a yes | The answer must confirm the condition |

As the last guard, the library ends a QEMU that gives a processor `EFER.SVME` or `CR4.VMXE`. That comes before the source is told of the arrival.

## Test

`tests.kernels.nesting_arrivals`, in `make test-kernels`, has the first four ways and the guard. `PagingChoice.ADaemonThatIgnoresTheConditionHasNotConfirmedIt` has the fifth. No test has VMX, which QEMU does not emulate.

## Cost

- A guest with the host's processor arrives unpaged if it changes its name, or if the target's daemon is older than 0.5.0.
- `tierswap run` refuses to resume such a guest without `--from`, unless `-cpu` turns the feature off.

## N3608: A paged copy with the same name

A paged copy with both the name and the UUID of an unpaged guest still passed for its source. So the target now asks every host whether it has a stock QEMU of that UUID, and leaves the guest unpaged if one has. It does not ask if `--from` names the source. `paged_copy_test` and `NestingArrivals.test_beside_a_paged_copy_of_the_same_name` fail without that.

An independent tester (a model) then showed that the target asked every host but itself, which misses a migration within one host. `PagedCopy.test_nor_on_the_targets_own` failed before. By reading, a host whose look at `/proc` had failed also said that it had none. That now counts as a yes, and has no test. So while one host cannot look, all such guests arrive unpaged.

It costs each arrival with the host's processor one call to every host, which reads its `/proc`, and up to 2 s if one is silent.

## What is left

The true source is still missed in a new host's first second, before etcd lists it, or if its daemon is silent, is older than 0.5.0, or may not inspect that QEMU. The guard then fails the migration if the feature is in use, which saves the guest only with `return-path`. A guest that has yet to use the feature loses it. To take silence for a yes would close most of that, but one dead host would then unpage every such guest that moves, just when memory is short. Nor could any answer cover a source outside the cluster.
