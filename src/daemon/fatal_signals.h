// Makes a daemon log which signal ended it.
#pragma once

namespace tierswap {

// From here on, a signal that ends the process is logged first, with its sender or, for a crash,
// the stack. SIGHUP is ignored, because the kernel sends it to a stopped job whose shell exits.
void explain_fatal_signals();

}  // namespace tierswap
