// A simulated computer that runs the shipped pool node.
#pragma once

#include <fmt/format.h>

#include "pool/manager/pool_node.h"
#include "registry/registry.h"
#include "sim/node.h"

namespace tierswap::sim {

class PoolServer final : public Node {
 public:
  PoolServer(World& world, PoolNodeOptions options, uint64_t nvm_bytes)
      : Node(world, node_name(options.id), nvm_bytes), options_(std::move(options)) {}
  ~PoolServer() override {
    if (duplicate) end_duplicate();
    kill();
  }

  const PoolNodeOptions& options() const { return options_; }
  pb::PoolNodeStatus status() const { return daemon_->status(); }  // While it is serving.
  pb::HostUsage usage_of(uint32_t host) const { return daemon_->usage_of(host); }  // Likewise.

  // Leaves the running daemon where it is, and gives the node a new computer with a new address and
  // an empty disk. That one is not started yet.
  void leave_duplicate() {
    duplicate = &computer();
    duplicate_daemon_ = std::move(daemon_);
    move_to_new_computer();
    options_.listen = options_.advertise =
        fmt::format("{}:{}", name(), std::to_underlying(machine_id()));
  }
  void end_duplicate() {
    std::exchange(duplicate, nullptr)->lose_power();
    duplicate_daemon_.reset();
  }

  Computer* duplicate = nullptr;
  bool draining = false;
  bool drained_by_force = false;  // Only `pool drain --force` would have let it leave.
  Time disk_lost_at = Time::min();
  bool lost_data = false;               // Since the cluster was last seen healed.
  bool has_unrepaired_damage = false;   // A bad sector may lie unnoticed for any length of time.
  bool has_damaged_record_log = false;  // Likewise. Only for bug N1881.

 private:
  Task<Result<>> run_daemon() override {
    daemon_ = std::make_unique<PoolNode>(computer().machine(), options_);
    return daemon_->start();
  }
  void destroy_daemon() override { daemon_.reset(); }

  PoolNodeOptions options_;
  std::unique_ptr<PoolNode> daemon_;
  std::unique_ptr<PoolNode> duplicate_daemon_;
};

}  // namespace tierswap::sim
