#include "fleet/repair_watch.h"

#include <fmt/format.h>

#include "base/size.h"
#include "registry/names.h"

namespace tierswap {

constexpr Duration kPollInterval = 250ms;
constexpr Duration kPollTimeout = 1s;

RepairWatch::RepairWatch(std::unique_ptr<Admin> admin)
    : admin_(std::move(admin)), thread_([this](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
          const ClusterView view = admin_->view(kPollTimeout);
          for (const auto& [id, status] : view.pool_nodes) {
            if (status) take(id, *status);
          }
          std::this_thread::sleep_for(kPollInterval);
        }
      }) {}

void RepairWatch::take(uint32_t id, const pb::PoolNodeStatus& status) {
  Node& node = nodes_[id];
  const double now = unix_seconds();
  if (!node.began) {
    node.began = now;
    node.copied_before = status.repaired_bytes();
  }
  const uint64_t copied =
      std::max(status.repaired_bytes(), node.copied_before) - node.copied_before;
  if (copied == 0) node.last_idle = now;
  if (copied > 0 && copied >= node.most_copied) {
    node.most_copied = copied;
    node.repair = {FleetPhase::repair, node_name(PoolNodeId{id}), *node.began, now,
                   fmt::format("copied {} in {:.1f} s, with {} left", format_size(copied),
                               now - node.last_idle, format_size(status.single_copy_bytes()))};
  }
  if (status.single_copy_bytes() == 0) node.began.reset();
}

std::vector<Finish> RepairWatch::finish() {
  thread_ = {};
  std::vector<Finish> repairs;
  for (const auto& [id, node] : nodes_) {
    if (node.repair) repairs.push_back(*node.repair);
  }
  return repairs;
}

}  // namespace tierswap
