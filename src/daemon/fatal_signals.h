// A daemon ends only for a reason, and says which.
#pragma once

namespace tierswap {

// From here on, a signal that ends the process is logged first, with its sender or, for a crash,
// the stack. A hang-up ends nothing: the kernel sends one to a paused job whose shell exits.
void explain_fatal_signals();

}  // namespace tierswap
