# H4: After a restore of etcd, a host without a pool hangs every start

An independent tester (a model) found it. **It is half fixed:** the start is now refused after 30 s, with the order named, and holds up no other change. It still does not succeed.

## How it showed in 0.4.0, and why

`status` says that only swap disks wait for `trust-disk`. Yet a paged domain neither starts nor fails, and every other change of that host is refused as busy.

`Admission::add_now()` awaits the ledger's root for each new VM, without a limit, and the root is not written before that order. It holds the host's one turn for changes meanwhile.

## A fix to try

Let a paged guest start without the root, as `status` implies.

## Test

`WaitingStart.test_a_restore_of_etcd_holds_up_only_the_swap_disks_of_a_host_without_a_pool` demands the start. It passes if etcd is only restarted.
