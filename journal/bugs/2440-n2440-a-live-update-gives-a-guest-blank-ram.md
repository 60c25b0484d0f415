# N2440: A live update gives a paged guest blank RAM

Found by an independent tester (a model), with QEMU 11.1.

## How it showed

A paged guest on a shared memfd went through QEMU's `cpr-exec`, which QEMU has had since 10.2. The migration was "completed", and of 13,828 pages with data, none was left. No fault was needed.

## Cause

The library maps the paged memory in the place of the back end's file, which stays empty. QEMU still believes that the RAM is in it. Only `sendmsg()` was guarded. `cpr-exec` leaves the RAM out of the migration and keeps the file across `execvp()`, which destroys the real RAM. The next library took the empty file for a new one.

These are the ways out of the process, from each use of a RAM block's descriptor in QEMU's source after 11.1:

| Way | Before | Now |
|---|---|---|
| `sendmsg()`: vhost-user, vfio-user, a remote device, libblkio, `cpr-transfer` | Refused | Refused |
| An ioctl: udmabuf, iommufd | Refused | Refused |
| A shared file with a name: `cpr-reboot`, `x-ignore-shared` | Refused at the start | The same |
| `execvp()`: `cpr-exec` | Blank RAM | The exec fails, and the guest carries on |
| Any other exec, or a child that inherits the file | Zeros | It cannot be mapped |
| Another process opens it in `/proc`, as with `mem-path` | Zeros, unless that QEMU was paged too | It cannot be mapped, so that QEMU does not start |

## Fix

`execvp()` fails in the process that has the RAM. QEMU then fails the migration, and resumes the guest. The migration is "completed" for an instant before that.

A list of calls will never be complete. So a shared file's descriptor is also replaced by that of a memfd with no size, sealed against growth and writes. Nothing can read a zero from that. The seal also refuses the hole that QEMU punches for a balloon, so a hook lets that call succeed.

A guest that an earlier release has started keeps its old library, which allows the exec. Its RAM is then gone before any new code runs. The new library refuses to go on, so that guest ends with a message instead of running blank.

## Test

`empty_file_test` uses a small program that does what QEMU does, since Debian 12's QEMU has no `cpr-exec`. Five of its six tests failed before the fix; the sixth is for the balloon. With QEMU 11.1.3, the migration now fails and every page is still there.

## Options that lost, on paper

- Refusing the exec in the seccomp filter. Children inherit that, and QEMU starts scripts.
- A migration blocker, which would refuse sooner. QEMU's calls for those differ between versions, and only a QEMU with modules exports them.
- Opening the file again for writing only. Whoever opens it in `/proc` can still read it.
- Giving QEMU the real memfd. Whoever got it would read zeros for swapped-out pages.
