# N2281: `status` omits VMs that etcd knows

Found by a developer (a model), after `status` had once omitted a running VM on a very busy machine.

## How it showed

A host was down, and one etcd member could not answer for the list of VMs. `status` sometimes listed none of that host's VMs, although the other two members could.

## Cause

Only the member that answered first was asked for the lists of hosts and VMs.

## Fix

If that member fails, the next is asked.

## Test

`Scrub.test_status_lists_the_vms_by_another_member_then` fails without the fix.

## Cost

None while the first member answers.

## What it does not cover

`status` ends after about 1.5 s. If neither the host nor etcd has listed a VM by then, it names the host as a problem and lacks that VM. That is the likely cause of the first sighting, whose output was not kept.
