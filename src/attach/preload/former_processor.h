// Lets libvirt restore or migrate a domain that an earlier release paged. Those hid VMX and SVM
// from KVM's answers, so QEMU kept the features that depend on them, and libvirt has recorded
// those. No `-cpu` gives such a processor. So the launcher asks for VMX or SVM once more, and the
// hook of KVM's CPUID withholds it once more. The processor is then just as libvirt has it. But
// libvirt has not asked for that feature, and would end the domain if QEMU listed it as
// unavailable.
#pragma once

namespace tierswap::preload {

// For QEMU's main thread. It does nothing unless the launcher has set kWithheldFeature.
void leave_out_withheld_feature();

}  // namespace tierswap::preload
