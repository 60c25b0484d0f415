# B8: `vm show` denies a VM that exists

Found by the outside review.

## How it showed

With the host silent or waiting and etcd down, `vm show` said that there was no such VM, and `vm ls` succeeded with an empty list.

## Cause

The commands took what they had heard for all that there was.

## Fix

A view of the cluster says whether it may lack VMs: a host does not serve, and etcd has not listed them. `vm ls` then prints nothing and fails. So does `vm show`, unless it has found the VM.

## Test

`operator_test.Doubt`, which fails without the fix. The review's scripts `vm_show_says_missing` and `vm_ls_hides_vms` no longer see the bug.

## Cost

While a host and etcd are both down, only `status` lists the other hosts' VMs.

## What failed

Nothing.

## Attack

The check of the promises broke it with an etcd that was emptied or restored: see [N671](671-n671-commands-deny-a-vm-that-etcd-has-forgotten.md). `vm ls` now fails whenever a host does not serve.
