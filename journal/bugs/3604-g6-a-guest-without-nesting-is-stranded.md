# G6: A guest that has lost nesting cannot be restored or migrated

Found by an independent tester (a model), with libvirt under an emulated KVM.

## How it showed

A paged domain whose model had `svm` and `npt` ran. After `virsh managedsave` it could not be started, and it could not migrate. With `check='full'` it did not boot.

## Cause

The library hid `svm` from KVM's answer. QEMU drops dependent features before it asks KVM, so `npt` stayed on, and libvirt recorded that. The next QEMU got `svm=off,npt=on` and dropped `npt`, and libvirt ended it.

## Fix

The launcher ends `-cpu` with `-svm` or `-vmx`. QEMU then drops the dependent features, and libvirt records a processor that any QEMU can make. A checked domain [stays unpaged](../3603-one-choice-of-paging.md).

No `-cpu` gives the processor of a guest that an earlier release has paged. The launcher knows such a guest by a dependent feature that is on, and asks for `svm` once more. The hook withholds it as it did then, and the library keeps it out of the features that QEMU lists as unavailable. So such a guest is restored and migrates, though only into a paged QEMU.

## Test

`tests.kernels.libvirt_under_kvm`, in `make test-kernels`, boots, saves, restores and migrates four processors, one of them from 0.4.0. No test has Intel's features or Debian 13's libvirt.

## Cost

QEMU logs a warning for each dependent feature. A model that names the feature boots unpaged while the daemon is of an earlier release, or is not root.

## What is left

By reading: under libvirt 9.10 or later, an earlier release's guest with a custom Intel model is not known as one if that model implies all of its `vmx-*` features. It then cannot migrate or be restored until it has booted again. The launcher knows the AMD models that imply `npt`. Only a unit test shows that: one run with `EPYC-Rome` had not ended after seven minutes on an overloaded machine.

## What failed

On paper: editing the domain at the migration, which libvirt's check of the ABI refuses. Or reporting the dependent features as on, for which the library would have to know libvirt's models.
