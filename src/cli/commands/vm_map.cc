#include "cli/commands/vm_map.h"

#include <fmt/core.h>

#include "base/size.h"

namespace tierswap {
namespace {

using Stretch = pb::PageMap::Stretch;

struct Strip {
  const char* name;
  uint32_t (Stretch::*pages)() const;
  bool always;
};
constexpr std::array<Strip, 5> kStrips = {{{"guest", &Stretch::guest, false},
                                           {"dram", &Stretch::dram, true},
                                           {"local", &Stretch::local, true},
                                           {"pool", &Stretch::pool, true},
                                           {"lost", &Stretch::lost, false}}};

std::vector<double> shares(const pb::PageMap& map, const Strip& strip) {
  std::vector<double> shares;
  for (const Stretch& stretch : map.stretches())
    shares.push_back(static_cast<double>((stretch.*strip.pages)()) / stretch.sampled());
  return shares;
}

// The mean warmth of each stretch's swapped-out pages, as a share of the highest.
std::vector<double> heat(const pb::PageMap& map) {
  std::vector<double> means;
  double highest = std::numeric_limits<double>::min();
  for (const Stretch& stretch : map.stretches()) {
    const double stored = stretch.dram() + stretch.local() + stretch.pool();
    highest = std::max(highest, means.emplace_back(stretch.warmth() / std::max(stored, 1.0)));
  }
  for (double& mean : means) mean /= highest;
  return means;
}

// Anything above zero shows.
void print_strip(const char* name, const std::vector<double>& shares) {
  static constexpr std::array kBars = {" ", "▁", "▂", "▃", "▄", "▅", "▆", "▇", "█"};
  std::string bars;
  for (const double share : shares) bars += kBars.at(std::ceil(share * (kBars.size() - 1)));
  fmt::print("{:<6}|{}|\n", name, bars);
}

}  // namespace

nlohmann::ordered_json map_as_json(const pb::PageMap& map) {
  nlohmann::ordered_json strips;
  for (const Strip& strip : kStrips) strips[strip.name] = shares(map, strip);
  strips["heat"] = heat(map);
  return strips;
}

void print_map(const pb::PageMap& map, uint64_t size_bytes) {
  fmt::print("{:<6}0{:>{}}\n", "", format_size(size_bytes), map.stretches_size() + 1);
  for (const Strip& strip : kStrips) {
    const std::vector<double> row = shares(map, strip);
    if (strip.always || std::ranges::max(row) > 0) print_strip(strip.name, row);
  }
  print_strip("heat", heat(map));
  fmt::print(
      "{0:<6}A bar is the share of pages that would be read from there. Heat is how\n"
      "{0:<6}likely the swapped-out ones are to be missed, against the warmest part.\n",
      "");
}

}  // namespace tierswap
