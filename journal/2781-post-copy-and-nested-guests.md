# Post-copy and nested guests

## Post-copy

`virsh migrate --postcopy` failed at once with "Postcopy is not supported", even if it would never switch. Nova passes that flag on every migration once it is permitted, so such a cloud could drain no host.

The target cannot do post-copy, since the pager has the RAM's only userfaultfd. The switch is ordered at the *source*, and after it the source never runs the guest again. So the target cannot refuse the switch. It can only refuse the capability.

| Option | Verdict |
|---|---|
| The target accepts, and fails at the switch | From QEMU's source: `postcopy_start` waits for no answer before its point of no return. The guest would be lost |
| The target stands in for QEMU's userfaultfd | On paper. Real post-copy, but two pagers for one memory. Too large for what is asked |
| The source disables the QMP command | On paper. The human monitor calls the function directly, and would still switch |
| Both ends accept the capability and leave it off | **Chosen.** No way to switch is left, and the stream is a plain pre-copy |

The library wraps `migrate-set-capabilities` in QEMU's table of commands, and replaces `migrate-start-postcopy` only to give the refusal a name.

Our first plan let every target accept. A stock source then announces post-copy in its stream, and the target fails on that, which seemed early enough. But a target may stand still before it reads that, as it does while its daemon is down, and the source can switch meanwhile. So a target accepts only if the source's daemon says that `tierswap-qemu` pages the guest. Any other is refused before a byte is sent, with the two remedies.

That leaves a gap: a guest that has run since before the switch cannot move to a switched host with the flag, unless it is opted out there. The target learns of the flag only after it has mapped its RAM. Running every such arrival unpaged would close the gap, but a migration could then never turn paging on.
`tierswap run` still refuses the capability, since its user has typed it.

## Nested guests

A running guest with `vmx` or `svm` could not arrive, since the library hides both. libvirt's `host-model` gives one of them on most hosts.

Would the count of references make it safe? We read KVM's patches, and ran nothing: no machine at hand offers nesting.

- `kvm_vcpu_map` holds a reference to the pages that the processor writes for a nested guest, lately a pin. The pager would see that and leave the page, and a new mapping faults on a protected page. So far it looks safe.
- But those pages have been taken in three ways over the years, and several series move them to a cache that holds no reference and relies on notifiers. We did not check that each kernel from 6.1 on stops the nested guest before a write protection returns.

That is an argument, and no proof. A mistake would silently corrupt a guest, so such a guest arrives unpaged.

At a boot, libvirt's `host-model` names `vmx=on` just as a tenant who wants it would. Leaving all of those unpaged would page nobody on most clouds, so they still boot paged, without the feature. Where the command line shows a real demand, the guest boots unpaged.

With `-cpu host`, the command line does not say whether the guest has the feature. It is paged only if its source pages it. We first also trusted the host's record of the guest's last start, for a restore. A review (by a model) found that the saved state may be older than that start, so a restore is now unpaged.
