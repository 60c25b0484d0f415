# N671: Commands deny a VM that etcd has forgotten

Found by the independent check of the promises.

## How it showed

The check of the promises emptied or restored etcd while a host was down. `vm ls` succeeded with a short list. `vm show`, `vm set` and `vm rm` said that there was no such VM, and a scheduler took a living VM for removed.

## Cause

The commands took etcd's list for complete whenever etcd answered. `vm set` and `vm rm` asked only etcd, even when the VM's host served.

## Fix

Nothing shows that etcd has been restored, so only a serving host can say which VMs it has.

- While a host does not serve, `vm ls` fails. It still prints its table, but no JSON. It first gives the host about 3 s.
- `vm show` denies a name only if every host serves.
- If etcd lacks the name, or has another id than `--id`, `vm set` and `vm rm` ask the hosts. They act on a VM that a serving host has. Otherwise they say that they cannot tell, unless every host serves.
- If etcd listed only an earlier VM of that name, `vm rm` erases that record. It then fails if another host answers that it has a VM of that name, or does not serve.

## Test

`operator_test.Doubt`, two new cases, which both fail without the fix. The campaign's seeds that first showed it were not played again.

## Cost

`vm ls` fails while any host is down, or was added and never started; `status --json` lists what is known. Repeating a `vm rm` that has succeeded then says that it cannot tell, where it said that there is no such VM.

## What failed

Nothing.

## Attack

Run: while etcd listed an earlier VM of the name on another host, `vm set` answered that this host has no such VM. With the later VM's host down, `vm rm` reported success.
Both now say that they cannot tell, unless every host serves, and `vm set` names the later VM's id. A third case of `operator_test.Doubt` fails without that.
The second fix was attacked with an etcd that was put back to before the name was reused, with either host down. No command denied the later VM, or reported a removal, even with `--force`.
Only read: a host that is in neither `admin.toml` nor etcd is not asked.
