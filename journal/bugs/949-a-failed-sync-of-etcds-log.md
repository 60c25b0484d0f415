# A failed sync of etcd's log does no harm to the rollback marker

A reader of the code noted that a member's supervisor ignores a failed sync of etcd's log, so that the marker can pass what is durable. That is so, and it is the safe direction. This was only read: no disk was made to fail.

- A marker never makes a member trust a disk that is behind it. If the unsynced records vanish, the member finds its disk old, and catches up before it votes.
- etcd syncs the same file itself before it acknowledges a write, and ends if that fails. The kernel reports the failure to each open file, so the supervisor's sync does not hide it from etcd.
- A reboot erases the marker, and the member then catches up in any case.

A marker that stopped at a failed sync would be the danger: a later sync of etcd's may succeed, and the marker would then confirm an old disk that lacks acknowledged writes.
The price is that members whose disks have failed count as having lost data. If that is most of them, they wait for an operator.
