#include "sim/scale/crowded_host.h"

#include "registry/registry.h"
#include "sim/violation.h"

namespace tierswap::sim {

CrowdedHost::CrowdedHost(World& world, ShardOptions options, uint64_t nvm_bytes)
    : Node(world, host_name(options.owner), nvm_bytes), options_(std::move(options)) {}

Task<> CrowdedHost::admit(uint32_t old_pages, uint32_t new_pages, GuestStats& seen) {
  pb::VmSpec spec;
  spec.set_name(fmt::format("vm{}-{}", host_of(options_.owner), vms_ordered_++));
  spec.set_size_bytes((old_pages + new_pages) * kPageSize);
  spec.set_quota_bytes(spec.size_bytes());
  if (const Result<> added = co_await shard_->add_vm(spec); !added) {
    violation("{} is not admitted: {}", spec.name(), added.error().message);
  }
  guests.emplace_back(computer().process, world_.random(), *shard_, *spaces_.at(spec.name()),
                      old_pages, seen);
}

Task<Result<>> CrowdedHost::run_daemon() {
  shard_ = std::make_unique<Shard>(
      computer().machine(), options_,
      Shard::Callbacks{
          .on_open =
              [this](const VmBackends& it) { spaces_[it.space().spec().name()] = &it.space(); },
          .on_close = [this](SwapSpace& it) { spaces_.erase(it.spec().name()); }});
  return shard_->start();
}

void CrowdedHost::destroy_daemon() {
  guests.clear();
  shard_.reset();
}

}  // namespace tierswap::sim
