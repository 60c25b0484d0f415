# N874: `host rm` and `pool rm` take a moved node for dead

Found by an independent tester of the operator's tools, by reading the code.

## How it showed

A node moves to another address, and etcd is restored from before that. Until the node has written its address again, `host rm --force` retired a host with a guest attached, and `pool rm --force` a running node with only copies.
Both must be refused (P70). The same held for a running pool node of which etcd had no record. A host writes its address every 30 s and a pool node every second, but only if they reach etcd.

## Cause

The commands asked only at etcd's address, and took silence there for death. The address in `admin.toml` was used only for a host that etcd lacked.

## Fix

`host rm` asks at both addresses, and counts what either says. Both commands ask a pool node at its address in `admin.toml` if it answers only there, or if etcd lacks it.
`pool rm` also asks the hosts that only `admin.toml` names what they would lose.

## Test

`retirement_test.MovedHost` and `RunningNodes.OneThatEtcdHasAtAFormerAddressOrNotAtAllIsNotTakenForDead` fail without the fix.

## Cost

Where the two addresses differ, or a listed pool node has never started, a command takes up to 4 s longer.

## What failed

Nothing. A node that is at neither address still counts as dead, so the runbook's move changes `admin.toml` first.

## Attack

On real processes, `host rm --force` was refused for a host with a guest while etcd gave it another host's address. Dead nodes and a drained one were still removed, each within 3 s. `MovedHost` fails with the former build. A moved pool node was only read.
`pool rm` asks a host that etcd has at a wrong address only there, and then says that it could not be asked.
