#include "host/pager/guest_cpuset.h"

#include <fmt/core.h>

#include <sstream>

#include "host/pager/tuning.h"
#include "host/swap/kernel_file.h"

namespace tierswap {

// The line is like "Mems_allowed:\t00000000,00000003", with the highest nodes first.
Result<NodeSet> confining_cpuset_of(const std::filesystem::path& process) {
  const NodeSet own = nodes_allowed_here();
  if (own.count() <= 1) return {};
  const Result<std::string> status = read_kernel_file(process / "status");
  if (!status) return fail(status);
  std::istringstream words(value_in_status(*status, "Mems_allowed"));
  NodeSet nodes;
  for (uint32_t word = 0; words >> std::hex >> word; words.ignore())
    nodes = nodes << 32 | NodeSet(word);
  return (own & ~nodes).any() ? nodes : NodeSet();
}

NodeSet GuestCpuset::confining_nodes() {
  const std::scoped_lock lock(turn_);
  if (const Time now = std::chrono::steady_clock::now(); now >= next_read_) {
    next_read_ = now + tuning::kCpusetRereadInterval;
    nodes_ = confining_cpuset_of(fmt::format("/proc/self/fd/{}", process_.get())).value_or(nodes_);
  }
  return nodes_;
}

}  // namespace tierswap
