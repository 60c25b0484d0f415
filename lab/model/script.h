// Everything that one guest of a scenario does, laid out in advance. Stalls do not shift it.
#pragma once

#include <vector>

#include "replay/replayer.h"

namespace tierswap {

struct Script {
  std::vector<Access> accesses;  // Times count from the scenario's start.
  uint32_t pages = 0;
  uint32_t resident_limit = 0;
};

// Up to `end`; or sooner, rather than grow beyond a few hundred MiB.
Script script_of(const Replay& replay, uint32_t resident_limit, Duration end);

}  // namespace tierswap
