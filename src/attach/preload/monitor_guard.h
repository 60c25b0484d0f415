// Refuses each row of attach/hazards.h in QEMU's monitors, before the command has done anything.
#pragma once

namespace tierswap::preload {

// For the main thread, before it answers a monitor. It does nothing in a program without one, and
// nothing the second time.
void guard_monitors();

}  // namespace tierswap::preload
