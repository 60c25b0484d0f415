// Adds, changes and removes a shard's VMs, one at a time. The journal has the last word; the
// registry mirrors it, so that names are unique and a lost disk does not take the list with it.
#pragma once

#include "host/shard/shard.h"
#include "host/shard/vm.h"

namespace tierswap {

class Admission {
 public:
  Admission(Machine machine, Tiers tiers, const ShardOptions& options, uint32_t incarnation,
            Policy& policy, Promoter& promoter, Shard::Callbacks callbacks);
  ~Admission();

  Task<Result<>> add(pb::VmSpec spec);
  Task<Result<>> remove(std::string name);
  Task<Result<>> set_quota(std::string name, uint64_t quota_bytes);

  const std::map<std::string, Vm>& vms() const { return vms_; }

 private:
  Task<Result<>> one_at_a_time(Task<Result<>> work);
  Task<Result<>> admit(pb::VmSpec spec);
  Task<Result<>> dismiss(std::string name);
  Task<Result<>> change_quota(std::string name, uint64_t quota_bytes);
  Result<> validate(const pb::VmSpec& spec) const;
  Task<Result<>> reserve(pb::VmSpec spec);
  Task<bool> await_journal_room();
  uint64_t backing() const;
  void release_unneeded_backing();
  void open(VmState& state);
  Task<> keep_mirroring();
  Task<Result<>> mirror();
  Task<> keep_erasing_tombstones();

  Tiers tiers_;
  uint64_t nvm_bytes_;
  Registry registry_;
  const ShardOptions& options_;
  uint32_t incarnation_;
  Policy& policy_;
  Promoter& promoter_;
  Shard::Callbacks callbacks_;
  std::map<std::string, Vm> vms_;
  bool busy_ = false;
  bool mirror_in_doubt_ = true;
  Signal turn_;
  Scope scope_;
};

}  // namespace tierswap
