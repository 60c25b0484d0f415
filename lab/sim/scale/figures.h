// The results of a simulated storm, in the order in which they were measured. Each name ends with
// its unit.
#pragma once

#include <string>
#include <vector>

#include "base/histogram.h"

namespace tierswap::sim {

struct Figures {
  void add(std::string name, double value) { all.emplace_back(std::move(name), value); }
  void add(const std::string& name, Duration time) { add(name + "_ms", 1000 * seconds(time)); }

  // A percentile of no samples is left out.
  void add(const std::string& name, const Histogram& times) {
    add(name + "_count", static_cast<double>(times.count()));
    if (times.count() == 0) return;
    add(name + "_p50", times.quantile(0.5));
    add(name + "_p99", times.quantile(0.99));
    add(name + "_p999", times.quantile(0.999));
    add(name + "_max", times.max);
  }

  std::vector<std::pair<std::string, double>> all;
};

}  // namespace tierswap::sim
