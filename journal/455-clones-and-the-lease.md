# Clones and the lease

## The problem

Two machines from one image can agree in machine id, host name and runtime folder. A host that moved between them passed for one that had rebooted, and did not wait for the old daemon's lease. `Clone.WaitsLikeAnyOtherSuccessor` showed both taking new clients.

## Options

| Option | Verdict |
|---|---|
| Add the DMI id or a MAC address to the machine id | Clones can share those too, and every host of 0.1.0 would need an order at its next reboot |
| Wait whenever the rollback marker is missing | Right, but it also waits when a daemon has erased its own marker, beside running guests |
| Delay only the lease, so that memory guests start at once | One more state, to save 33 s of a server's reboot |
| **Record the kernel's boot id in etcd, and wait if it differs** | Chosen |

## The design

- A start in another boot owes the same wait as a move, but needs no order.
- A restored etcd may name this boot although a clone has run since. So a host that has ever changed boots also waits if the record lacks its last incarnation. That fact travels as one entry in its list of machines.
- The record keeps the boot before. A daemon that finds its own there was replaced, and stops. Otherwise its service manager would have it take the host back.

## Cost

Every reboot serves 33 s later. A replaced clone that reboots with its service enabled still takes the host back, after the wait, as a host with an old disk does.
The simulator's random power cuts keep the boot id, so that hosts still start amid a schedule's other faults. Only the scripts in `lease_test.cc` change it.
