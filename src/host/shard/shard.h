// A host's data path: its VMs, its DRAM tier, its NVM file and its account in the pool. The host
// daemon owns one, and only its loop may use it. This class only assembles the parts and starts
// them in order.
#pragma once

#include <functional>
#include <optional>

#include "format/status.pb.h"
#include "host/index/page_location.h"
#include "host/shard/shard_options.h"
#include "host/swap/backend.h"
#include "io/machine.h"

namespace tierswap {

struct StoredIndex;

class Shard {
 public:
  // How front ends learn of VMs. After `on_close` returns, nothing may use the space, and no task
  // of it may be left.
  struct Callbacks {
    std::function<void(const VmBackends&)> on_open;
    std::function<void(SwapSpace&)> on_close;
    std::function<void(VmId, PageNo, BackgroundChange)> on_background_change;  // Optional.
    // Optional. It is told each memory budget that comes into force, for the next daemon's options.
    std::function<void(uint64_t bytes)> on_memory_budget;
    std::function<void(VmId, PageNo, Serial, uint32_t)> on_demoted;  // Optional. See Index.
    // Optional. It is called before the disk's pages are given up, and can stop the daemon instead.
    std::function<Result<>()> on_recovery;
  };

  // If `stored` is given, its journal has been opened.
  Shard(Machine machine, ShardOptions options, Callbacks callbacks,
        std::shared_ptr<StoredIndex> stored = nullptr);
  ~Shard();

  // Recovers, from the pool if the disk is old or empty, opens each VM, and returns when serving.
  // Fails only on what an operator must mend.
  Task<Result<>> start();

  // An operator's way to end a wait in start(). status() says which remedy applies, and its cost.
  // With `seen_cost`, it fails if the cost is another by now.
  Result<> override_start(pb::Remedy remedy, const std::optional<std::string>& seen_cost = {});

  // `spec` gives the name, size and quota.
  Task<Result<>> add_vm(pb::VmSpec spec);
  // The removal of an abandoned VM makes no other copy of the disk old. The host may be on the
  // wrong one, and would remove that VM from the right one too.
  Task<Result<>> remove_vm(std::string name, bool is_abandoned = false);
  bool is_discarding() const;  // Whether a removed VM's pages are still being freed.
  // Fails while a VM that is gone from here could still come back after the loss of the disk.
  Task<Result<>> confirm_removals();
  // Looks at the disk itself, whose loss the shard would otherwise notice only later.
  Task<Result<>> check_disk();
  bool may_be_on_wrong_disk() const;  // See IndexWriter.
  // Refuses a quota below what the VM has stored. A new swap rate is recorded in the same change.
  Task<Result<>> set_quota(std::string name, uint64_t quota_bytes,
                           std::optional<uint64_t> swap_rate_bytes = {});

  void set_memory_cap(uint64_t bytes);  // See MemoryBudget::set_cap().
  void set_dram(uint64_t bytes);        // See MemoryBudget::set_dram().
  // See SwapThrottle::carry_over().
  void carry_over_writes(uint64_t spent_bytes, std::function<void(uint64_t)> on_spent);

  pb::ShardStatus status() const;
  // Of an open VM. `in_guest` says which pages a memory guest holds.
  pb::PageMap map_of(const std::string& vm, const std::function<bool(PageNo)>& in_guest) const;
  Serial name_of(SegmentHandle segment) const;
  PageLocation location_of(VmId vm, PageNo page) const;  // Of an open VM. For the simulator.
  uint64_t dram_tier_bytes() const;                      // What it holds. For the simulator.

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tierswap
