// When each host or pool node finished each phase of the fleet benchmark, and who was last.
#pragma once

#include "bench/report/json.h"
#include "bench/report/tables.h"

namespace tierswap {

enum class FleetPhase : uint8_t { start, fill, load, storm, repair, check };

// Its times are Unix times in seconds, so that those of different machines can be compared.
struct Finish {
  FleetPhase phase{};
  std::string who;  // Such as "host/7".
  double began = 0;
  double ended = 0;
  std::string note;  // What it has spent that time on.
  std::string machine{};
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Finish, phase, who, began, ended, note, machine)

double unix_seconds();

// Times count from the moment at which the first one began the phase.
Table phase_table(const std::vector<Finish>& finishes);
// A line on the last one of each phase.
std::string last_ones_text(const std::vector<Finish>& finishes);
// Both, and all of the last tenth.
Json phases_json(const std::vector<Finish>& finishes);

}  // namespace tierswap
