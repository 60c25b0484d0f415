# Packages for Debian 12 and 13

## The problem

The package could not be installed on Debian 13, which lacks Debian 12's `libfmt9` and `libspdlog1.10`. No test had installed it anywhere. Its units had run only under a systemd in a namespace, and its AppArmor rules once by hand, without libvirtd.

## Building

| Option | Verdict |
|---|---|
| One package with its libraries linked in | On paper. It is one build, but OpenSSL's and protobuf's security fixes would wait for our releases |
| Debian's source packaging, with `sbuild` | On paper. It repeats `make-deb` in another form |
| **The same `make deb`, in a system of that version** | Chosen. `mmdebstrap` makes it from the machine's own mirror, in about 2 minutes |

Debian 13 needed five small changes: Boost's package has another name, toml++ has renamed its headers, Beast uses what C++23 deprecates, and libstdc++ 14 lacks one indirect include and one deduction. The version ends in `+deb12` or `+deb13`, since apt would otherwise take the two packages for the same.

## The emulated machine

`tests/debian/installed.py` boots Debian's own kernel, systemd, AppArmor and libvirt, with two NVMe drives, and types an operator's commands.

| Scenario | Covers |
|---|---|
| A drive | Refusals, `setup` twice, `qemu enable`, a paged and an unpaged domain under enforced profiles, a reload, a restart, a save and restore, a reboot with the drives' order reversed, a power cut, a domain that starts at boot, and the purge. Any AppArmor denial fails it |
| A folder | A name with a space and a `%`, a reboot without its drive and one with it, the manual's steps for removal, and a second `setup` |

Both scenarios pass on both versions, in one run each, of 12 to 18 minutes. The AppArmor rules needed no change, and we did not run the test without them. The first run found that `vm add` demanded `--host` on a standalone host.

What to use as a guest took three tries (emulated, on a noisy machine):

| Guest | Outcome |
|---|---|
| Linux under the emulated KVM, on one processor | `virsh start` had not returned after 6 minutes. We suspected the daemon's real-time thread. In fact an idle etcd and its supervisor, at nice -20, took half of the emulated processor, and the shell in their cgroup starved |
| Linux emulated within the emulation, on three processors | It had not booted after 5 minutes |
| **A paused domain, whose RAM QEMU loads from a file and dumps again** | Chosen. 64 MiB pass through a limit of 48 in about 15 s |

So no guest's code runs on paged RAM in that machine. `make test-kernels` does that under KVM, without AppArmor.

## The hypervisors' tests on QEMU 10.0.13 and libvirt 11.3

We ran all 40 modules in Debian 13, with its build (processes, noisy machine). Twelve tests failed or hung. One of those failures is the product's.

| Cause | Tests | Outcome |
|---|---|---|
| libvirt reverts with `snapshot-load`, and not `-loadvm` | 1 | **Open:** [N3025](bugs/3025-n3025-a-revert-under-libvirt-11-drops-limits.md) |
| QEMU refuses a guard at every `cont`, so the watcher never has to kill it | 2 | Safe. The tests demand the refusals there |
| Stock QEMU aborts as it saves a processor in the machine `none` | 3 | They use `microvm` there |
| The guest's kernel brings plugged memory online by itself | 3 | A kernel option |
| `-runas` is gone; a direct disk needs a direct descriptor; modules are compressed | 3 | The tests follow |

The unit tests and the other tests of processes have not been run on Debian 13, and earlier releases do not build there.
