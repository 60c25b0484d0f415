# K100: A member that lists slowly refuses a host's new records

Found by a reviewer (a model) who read the fix of [N710](710-n710-any-key-fills-or-floods-etcd.md).

## How it showed

On a very busy machine, listing 30,000 VMs took 0.7 to 3.0 s. With etcd paused so that each listing took 5 s, a member refused all of a host's new records after 1 MiB, an eighth of its quota.

## Cause

The member counts a host's records by listing all VMs, and gave each listing up after 3 s. It takes nothing beyond 1 MiB until a count has ended.

## Fix

The count has a client of its own, which waits a minute longer.

## Test

`stolen_key_test.SlowCount` fails without the fix, and on 0.2.0.

## Cost

None. A listing that always takes over a minute would still do the same.

## What failed

On paper, counting by the host's own index under `owned/`: a thief would leave its records out of that.
