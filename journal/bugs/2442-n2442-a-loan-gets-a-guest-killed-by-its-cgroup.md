# N2442: A loan gets a guest killed by its cgroup

Found by an independent tester (a model). No fault is needed.

## How it showed

A guest with an entitlement of 32 MiB ran under a `memory.max` of 160 MiB, beside an idle lender. It borrowed until Linux killed it.

## Cause

Nothing read the cgroup. The daemon installs the pages, but Linux charges the guest for them. On 6.1 the guest's cgroup showed 31, 80 and 105 MiB of shared memory while the guest held 30, 80 and 105.

## Fix

The budget knows *enclosures*: limits that others enforce, and that several guests may share. A guest's are its cgroup and each ancestor with a `memory.max` or `memory.high`. They are read before it is granted anything, and then four times a second on a worker.

An enclosure's room is its limit, less a reserve, and less what it holds besides paged guests and cached files. Entitlements are scaled to fit that, as under a cap, and loans get what is left. No frame is granted until a neighbour in the same enclosure has given it up. In the case above the guest stays at 105 MiB, and its cgroup at 125.

`vm unpage`, and a `vm set` that raises a minimum, are refused if the cgroup has no room.

The machine's free memory could be one more enclosure, around all guests.

## What a tester found

An independent tester (a model) gave two guests under one limit of 230 MB a minimum of 96 MiB each. Both commands succeeded, and Linux then killed one. Two overlapping orders to unpage did the same. The check had counted what the neighbours held, and now counts what they have been promised too.

## What is left

- A minimum is granted whatever the cgroup says. With `sharing` other than `all`, that is the whole entitlement.
- Version 1 of cgroups is not read.
- Linux enforces a lowered `memory.max` at once, before the daemon can see it. A lowered `memory.high` is followed.
- A neighbour that takes more than the reserve before the guests have shrunk can still cause a kill.
- Guests whose entitlements fill an enclosure do not lend to each other.

## Options that lost, on paper

- A maximum for each guest, of what it holds and what its cgroups have free. Guests under one ancestor, and a guest's own DIMMs, would all take the same room.
- Counting `memory.current` as it is. A QEMU with `cache=writeback` fills its cgroup with cached files, and its guest would be squeezed to its minimum.

## A wrong guess

In the emulated machine, a guest at its bound refaulted under 1 MiB a second, which looked like a hang. The build before the fix was as slow with `--max 105MiB`, and on the real machine, with made-up cgroup files, the fixed one went through 160 MiB in 2 to 5 s. It was the emulation, on a busy machine.

## Test

`tests.kernels.cgroups` runs in the emulated machine; before the fix its guest was killed. `EnclosureTest` covers shared and changing limits, and `CgroupsTest` the files.
