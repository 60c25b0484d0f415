#include "host/pager/guest_cpuset.h"

#include <fmt/core.h>

#include <fstream>
#include <optional>
#include <sstream>

#include "host/pager/tuning.h"

namespace tierswap {
namespace {

// The line is like "Mems_allowed:\t00000000,00000003", with the highest nodes first.
std::optional<NodeSet> nodes_allowed_to(const Fd& process) {
  constexpr std::string_view kKey = "Mems_allowed:";
  std::ifstream status(fmt::format("/proc/self/fd/{}/status", process.get()));
  for (std::string line; std::getline(status, line);) {
    if (!line.starts_with(kKey)) continue;
    std::istringstream words(line.substr(kKey.size()));
    NodeSet nodes;
    for (uint32_t word = 0; words >> std::hex >> word; words.ignore())
      nodes = nodes << 32 | NodeSet(word);
    return nodes;
  }
  return std::nullopt;
}

}  // namespace

NodeSet GuestCpuset::confining_nodes() {
  if (!has_choice_) return {};
  const std::scoped_lock lock(turn_);
  if (const Time now = std::chrono::steady_clock::now(); now >= next_read_) {
    next_read_ = now + tuning::kCpusetRereadInterval;
    if (const std::optional<NodeSet> allowed = nodes_allowed_to(process_))
      nodes_ = (nodes_allowed_here() & ~*allowed).any() ? *allowed : NodeSet();
  }
  return nodes_;
}

}  // namespace tierswap
