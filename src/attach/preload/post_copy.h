// Lets a manager ask a paged QEMU for post-copy, and makes that migration a pre-copy.
//
// A paged target cannot do post-copy, which needs the RAM's only userfaultfd, and a source that has
// switched can never run its guest again. So both ends accept the capability and leave it off, and
// the source refuses the switch. A target whose source may not do so refuses the capability, before
// anything is sent.
#pragma once

namespace tierswap::preload {

// For QEMU's main thread, before it answers a monitor. Call it once.
void turn_post_copy_into_pre_copy(bool source_never_switches);

}  // namespace tierswap::preload
