// What `tierswap trace stats` prints.
#pragma once

#include <string>

#include "replay/trace.h"

namespace tierswap {

// The footprint, and the fault rate of one pass under each policy as resident memory shrinks.
std::string describe_trace(const Trace& trace);

}  // namespace tierswap
