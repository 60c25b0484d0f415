#include "fleet/phases.h"

#include <fmt/format.h>

#include <cmath>

namespace tierswap {
namespace {

constexpr std::array kPhaseNames{"start", "fill", "load", "storm", "repair", "check"};

// Those of one phase, in the order in which they finished. There is at least one.
class Ranking {
 public:
  explicit Ranking(std::vector<Finish> finishes) : finishes_(std::move(finishes)) {
    std::ranges::sort(finishes_, {}, &Finish::ended);
    const double origin = std::ranges::min(finishes_, {}, &Finish::began).began;
    for (Finish& finish : finishes_) {
      finish.began -= origin;
      finish.ended -= origin;
    }
  }

  const char* name() const { return kPhaseNames.at(std::to_underlying(last().phase)); }
  size_t count() const { return finishes_.size(); }
  const Finish& last() const { return finishes_.back(); }
  double time_of(size_t percent) const { return finishes_[rank_of(percent)].ended; }
  std::span<const Finish> last_tenth() const {
    return std::span(finishes_).last(divide_up(count(), 10));
  }

 private:
  size_t rank_of(size_t percent) const { return divide_up(count() * percent, 100) - 1; }

  std::vector<Finish> finishes_;
};

std::vector<Ranking> rankings_of(const std::vector<Finish>& finishes) {
  std::map<FleetPhase, std::vector<Finish>> by_phase;
  for (const Finish& finish : finishes) by_phase[finish.phase].push_back(finish);
  std::vector<Ranking> rankings;
  for (auto& [phase, its] : by_phase) rankings.emplace_back(std::move(its));
  return rankings;
}

}  // namespace

double unix_seconds() { return seconds(std::chrono::system_clock::now().time_since_epoch()); }

Table phase_table(const std::vector<Finish>& finishes) {
  Table table{{"Phase finished, s", "of", "half", "90%", "all"}};
  for (const Ranking& phase : rankings_of(finishes)) {
    table.push_back({phase.name(), std::to_string(phase.count())});
    for (const size_t percent : {50, 90, 100})
      table.back().push_back(fmt::format("{:.2f}", phase.time_of(percent)));
  }
  return table;
}

std::string last_ones_text(const std::vector<Finish>& finishes) {
  std::string text = "\n";
  for (const Ranking& phase : rankings_of(finishes)) {
    const Finish& last = phase.last();
    text += fmt::format("  Last in {}: {} on {}, which began at {:.2f} s and {}\n", phase.name(),
                        last.who, last.machine, last.began, last.note);
  }
  return text;
}

Json phases_json(const std::vector<Finish>& finishes) {
  Json all = Json::object();
  for (const Ranking& phase : rankings_of(finishes)) {
    Json& json = all[phase.name()] = {{"count", phase.count()},
                                      {"half_s", phase.time_of(50)},
                                      {"p90_s", phase.time_of(90)},
                                      {"all_s", phase.time_of(100)}};
    for (const Finish& late : phase.last_tenth()) {
      json["last_tenth"].push_back({{"who", late.who},
                                    {"machine", late.machine},
                                    {"began_s", late.began},
                                    {"ended_s", late.ended},
                                    {"note", late.note}});
    }
  }
  return all;
}

}  // namespace tierswap
