// Switches for experiments, named in TIERSWAP_TRIAL and separated by commas.
#pragma once

#include <cstdlib>
#include <string>

namespace tierswap {

inline bool is_on_trial(const std::string& name) {
  const char* names = std::getenv("TIERSWAP_TRIAL");
  return names != nullptr && ("," + std::string(names) + ",").contains("," + name + ",");
}

}  // namespace tierswap
