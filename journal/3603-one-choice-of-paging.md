# One choice of paging

## The problem

The launcher predicted, the daemon decided again, and the library hid `vmx` and `svm` from KVM's answers. Where they disagreed, a guest was [reset](bugs/3602-g2-a-nesting-guest-arrives-paged.md) or [stranded](bugs/3604-g6-a-guest-without-nesting-is-stranded.md).

`launch/paging_choice.cc` now decides, for both launchers, without I/O. A choice may hang on one fact that only the daemon can look up. The launcher pages the guest only if the answer confirms that fact, so silence means unpaged.

## A model that names the feature

libvirt writes `svm=on` both for `host-model`, which takes whatever it gets, and for `check='full'`, which ends a guest that lacks it. The command lines are the same.

| Option | Verdict |
|---|---|
| Leave all of them unpaged | The simplest. But `host-model` is Nova's default and `nested` is Linux's, so an upgrade would take paging from most guests of an overcommitted cloud |
| Take the feature from all | A checked domain does not boot |
| Ask libvirt | It holds the domain's lock while it starts it |
| **The daemon reads the status that libvirt has written before the start** | Chosen. That file is private to libvirt, so anything unexpected leaves the guest unpaged |

## The host's processor

`-cpu host` reads the same for a guest that has the feature and for one that was paged. To leave every such arrival unpaged would need no word from the source, and would close G2's last gap. But then each drain of a host would unpage its guests, just when memory is short. So the source's word still counts, under the guest's name.

## The hook of KVM's CPUID

It stays, and changes nothing for a command line that a launcher has adapted. It is still needed for a QEMU that a script starts under `tierswap run`, and for the guests of earlier releases.
