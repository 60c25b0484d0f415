# N3025: A revert under libvirt 11 drops a guest's limits

Found by running the hypervisors' tests on Debian 13, with libvirt 11.3 and QEMU 10.0.

## How it showed

A domain's limits were changed with `vm set`, and it was reverted to a snapshot. It ran on, but with the limits of its XML. Under libvirt 9.0 it keeps the changed ones.

## Cause

A guest keeps its limits if its QEMU resumes one, which `tierswap-qemu` knows by `-incoming` or `-loadvm`. libvirt 11.3 no longer passes `-loadvm`. It starts QEMU as for a boot, and then sends `snapshot-load` on its own monitor, when the guest has been admitted already.

## Fix

None: **this bug is open.** No page is at risk, and a preset holds for such a start. On paper:

| Option | Why not yet |
|---|---|
| Keep the limits at every start within 30 s of the end | `virsh destroy` and `start` would then keep them too, although a boot is promised the XML's |
| Watch for the job `internal-snapshot-load` on a monitor of our own, as for a migration, and set the limits then | Every domain would need a watcher for its start, and the host would have to admit it twice |

## Test

`RevertTest` is expected to fail under libvirt 11 or later, as in `make test-in-debian-13`.
