#include "host/pager/guest_nodes.h"

#include <fcntl.h>
#include <fmt/ranges.h>

#include <unordered_map>

#include "base/limits.h"
#include "host/swap/machine_memory.h"

namespace tierswap {
namespace {

// Each of a guest's own nodes may have another policy. It is looked up at so many even distances.
constexpr uint64_t kPolicySamples = 16;

// A guest may also have pages on other nodes, and those must not be taken for a part of what these
// nodes hold. So the limit and the use are both counted from a level that no guest reaches.
Result<Enclosure> enclosure_of(const NodeSet& set, uint64_t bound_samples) {
  const bool is_strict = bound_samples > 0;
  constexpr int64_t kLevel = INT64_MAX >> 16;
  std::vector<int> nodes;
  for (int node = 0; std::cmp_less(node, set.size()); ++node) {
    if (set[node]) nodes.push_back(node);
  }
  const Result<MachineMemory> memory = read_node_memory(nodes);
  if (!memory) return fail(memory);
  return Enclosure{.name = fmt::format("{}NUMA node {}", is_strict ? "" : "the cpuset of ",
                                       fmt::join(nodes, " or ")),
                   .limit = kLevel + (is_strict ? memory->room() : kLevel),
                   .used = kLevel,
                   .limit_for_loans = kLevel + memory->room_for_loans(),
                   .part = is_strict ? static_cast<double>(bound_samples) / kPolicySamples : 1};
}

}  // namespace

GuestNodes::GuestNodes(pid_t process, const Fd& memory, uint64_t bytes) {
  if (nodes_allowed_here().count() <= 1 || !is_sealed_memfd(memory, bytes)) return;
  process_ = Fd(::open(fmt::format("/proc/{}", process).c_str(), O_PATH | O_CLOEXEC));
  if (Result<Mapping> mapping = Mapping::without_huge_pages(memory, bytes))
    memory_ = std::move(*mapping);
}

Result<std::vector<Enclosure>> GuestNodes::enclosures() {
  std::vector<Enclosure> found;
  const std::span<char> bytes = memory_.bytes();
  if (bytes.empty()) return found;
  std::unordered_map<NodeSet, uint64_t> bound_samples{{cpuset_.confining_nodes(), 0}};
  for (uint64_t i = 0; i < kPolicySamples; ++i)
    ++bound_samples[nodes_bound_at(&bytes[bytes.size() * (2 * i + 1) / (2 * kPolicySamples)])];
  const NodeSet allowed = nodes_allowed_here();
  for (const auto& [nodes, samples] : bound_samples) {
    if (nodes.none() || (allowed & ~nodes).none()) continue;
    Result<Enclosure> enclosure = enclosure_of(nodes, samples);
    if (!enclosure) return fail(enclosure);
    found.push_back(std::move(*enclosure));
  }
  return found;
}

}  // namespace tierswap
