# Guards around QEMU: numbers shared with C, and kernels

## Nested guests

KVM pins a nested guest's pages, so the preload library hides VMX and SVM. It never did so under a real QEMU. Debian 12's `<linux/kvm.h>` declares flexible arrays with an empty structure before them, which has no size in C and one byte in C++.
`kvm_cpuid2` is therefore 12 bytes instead of 8, and an ioctl's number includes its argument's size. The hook waited for numbers that nobody sends, and its test, also in C++, sent exactly those.

The requests are now declared once, in `attach/kvm_cpuid.h`. Two tests are in C:

- `nesting.c` makes QEMU's calls. A seccomp filter that traps them stands in for a KVM that offers nesting. The former test checked the hiding only where KVM answered, and this machine's KVM offers neither feature.
- `c_layouts_test.py` finds each ioctl, structure and offset that the code names, and compares the two compilers' values. It found one more structure that differs, `kvm_stats_desc`, whose only user already avoided its size.

Matching a request by its type and number alone, as the seccomp filter does, would have mended the hook too, but would not have found the next case.

## Kernels

Write protection of shared memory came with Linux 5.19. Until "mm/userfaultfd: enable writenotify while userfaultfd-wp is enabled for a VMA", a page that the kernel migrated became writable again. Debian's changelog lists that fix under 6.1.8.

| Option | For | Against |
|---|---|---|
| **Compare versions** (chosen) | Can be tested by table, and named in a guide | Refuses backports, such as RHEL 9's 5.14 may have. Debian reports 6.1.0, so its real version is read from `uname -v` |
| Probe the kernel: protect a page, call `mprotect`, and store to it | Admits any kernel that has the fix | We had no faulty kernel on which to see the probe fire, and an untested guard is what went wrong above |

The check is made where a guest's userfaultfd is created, and not by the daemon, so guests that 0.1.0 started keep running.

## A vhost-user disk's exemption

A disk is exempt from the check of its rings until it has read its configuration. If its handshake broke off, the exemption passed to the next device. It now belongs to the inode of the disk's socket, since a descriptor's number is used again.
With QEMU 7.2 and without the fix, the SCSI adapter did get past the check, and then failed to start for another reason: a back end without protocol features has no memory slots. So the guest would have survived with that version.
