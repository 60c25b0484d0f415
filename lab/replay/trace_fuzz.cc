// A trace that parses is one that a guest can replay.
#include <algorithm>

#include "replay/trace.h"

using namespace tierswap;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const Result<Trace> trace = parse_trace({reinterpret_cast<const char*>(data), size});
  if (!trace) return 0;
  const std::vector<Access>& accesses = trace->accesses;
  ensure(!accesses.empty() && accesses[0].time >= Duration(), "it has a start");
  ensure(std::ranges::is_sorted(accesses, {}, &Access::time), "time never decreases");
  ensure(std::ranges::max(accesses, {}, &Access::page).page < trace->pages, "its pages fit");
  return 0;
}
