// Every access of one guest of a scenario, with its time fixed in advance. Stalls do not shift it.
#pragma once

#include <vector>

#include "replay/replayer.h"

namespace tierswap {

struct AccessSchedule {
  std::vector<Access> accesses;  // Times count from the scenario's start.
  uint32_t pages = 0;
  uint32_t resident_limit = 0;
};

// Up to `end`; or sooner, rather than grow beyond a few hundred MiB.
AccessSchedule schedule_of(const Replay& replay, uint32_t resident_limit, Duration end);

}  // namespace tierswap
