// A simulated host with a full load of paced guests. It runs one shipped shard, and never fails.
#pragma once

#include "sim/node.h"
#include "sim/scale/paced_guest.h"

namespace tierswap::sim {

class CrowdedHost final : public Node {
 public:
  CrowdedHost(World& world, ShardOptions options, uint64_t nvm_bytes);
  ~CrowdedHost() override { kill(); }

  Task<> admit(uint32_t old_pages, uint32_t new_pages, GuestStats& seen);
  pb::ShardStatus status() const { return shard_->status(); }  // While it is serving.

  std::list<PacedGuest> guests;

 private:
  Task<Result<>> run_daemon() override;
  void destroy_daemon() override;

  ShardOptions options_;
  uint32_t vms_ordered_ = 0;
  std::map<std::string, SwapSpace*> spaces_;
  std::unique_ptr<Shard> shard_;
};

}  // namespace tierswap::sim
