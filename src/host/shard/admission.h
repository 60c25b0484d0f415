// Adds, changes and removes a shard's VMs, one operation at a time, and owns the open ones. The
// shard owns it, and only the shard's loop may use it.
//
// The journal is the authority on which VMs exist. The registry in etcd has a copy of the list, so
// that names are unique in the cluster and the list survives the loss of the disk. The registry may
// be restored from a backup, so a removal is done only once the pool has a manifest without the VM.
// The manifest has each VM's record too, and the other operations wait for it if the pool answers.
// A removed VM's pages are *discarded* beside later operations, and are charged until they are
// gone. No operation succeeds before its commit is recorded, or an old disk could undo it
// unnoticed.
#pragma once

#include "host/ledger/ledger.h"
#include "host/shard/name_check.h"
#include "host/shard/shard_options.h"
#include "host/shard/vm.h"

namespace tierswap {

// `swap_out_base` is the IndexWriter's. No VM may be being added meanwhile, so that one which has
// an admission and is not in the index never will be.
pb::Manifest make_manifest(Index& index, Serial last_admission, uint64_t swap_out_base);

class Admission {
 public:
  // The shard's part in opening a VM, which includes telling the front ends, and in closing it.
  struct Callbacks {
    std::function<std::unique_ptr<Vm>(VmState&)> make;
    std::function<void(Vm&)> on_open;  // Guests can reach it from then on.
    std::function<void(SwapSpace&)> on_close;
  };
  using Vms = std::map<std::string, std::unique_ptr<Vm>>;

  // Opens the VMs that are in the index.
  Admission(Machine machine, const ShardOptions& options, uint32_t incarnation, Index& index,
            IndexWriter& index_writer, PoolLinks& links, CreditManager& credit, Ledger& ledger,
            Callbacks callbacks);
  ~Admission();

  Task<Result<>> add(pb::VmSpec spec);
  Task<Result<>> remove(std::string name, bool is_abandoned);  // See Shard.
  Task<Result<>> confirm_removals();                           // See Shard.
  // Without a quota, which is zero, only the rate is set. That needs neither etcd nor the pool.
  Task<Result<>> set_quota(std::string name, uint64_t quota_bytes,
                           std::optional<uint64_t> swap_rate_bytes);
  // Brings etcd's records of the VMs up to date, as it does by itself now and then.
  Task<Result<>> sync_now() { return one_at_a_time(sync_registry()); }

  bool is_discarding() const { return discards_ > 0; }
  const Vms& vms() const { return vms_; }
  // An estimate of the largest VM that add() would take, with a quota of its whole size.
  uint64_t room_bytes() const;

 private:
  Task<Result<>> one_at_a_time(Task<Result<>> work);
  Task<Result<>> add_now(pb::VmSpec spec);
  Result<> check_no_order_is_due() const;
  Task<Result<>> record_new_vm();
  Task<Result<>> record_name(std::string name);
  Task<Result<>> remove_now(std::string name, bool is_abandoned);
  Task<Result<>> set_quota_now(std::string name, uint64_t quota_bytes,
                               std::optional<uint64_t> swap_rate_bytes);
  Task<Result<>> set_rate_now(std::string name, uint64_t swap_rate_bytes);
  Task<Result<>> fits_after_recovery(const VmState& vm, uint64_t quota_bytes);
  Result<> validate(const pb::VmSpec& spec) const;
  Task<Result<>> reserve(pb::VmSpec spec);
  Task<Result<>> try_to_reserve(pb::VmSpec spec);
  Task<bool> await_journal_room();
  uint64_t backing() const;
  void release_unneeded_backing();
  void open(std::unique_ptr<Vm> vm);
  Task<> registry_sync_loop();
  Task<> discard(VmId id);
  const VmState* find_living(VmId id) const;
  uint64_t publish_manifest();
  Task<> record_in_manifest();
  Task<Result<>> give_up_name(pb::VmSpec spec);
  Task<Result<>> record_in_registry();
  Task<Result<>> mark_removed(pb::VmSpec spec);
  Task<Result<>> record_removals();
  Task<Result<>> sync_registry();
  Task<Result<>> sync_memory_vms(std::vector<VmId> vms);
  Task<Result<>> sync_reservation();
  Task<Result<>> put_reservation();
  Task<Result<>> check_no_successor();
  Task<> tombstone_sweep_loop();
  Task<Result<>> record_sweep();
  Task<Result<>> restore_tombstones();

  Loop& loop_;
  uint64_t nvm_bytes_;
  Registry registry_;
  const ShardOptions& options_;
  uint32_t incarnation_;
  Index& index_;
  IndexWriter& index_writer_;
  CreditManager& credit_;
  Ledger& ledger_;
  NameCheck name_check_;
  Callbacks callbacks_;
  Vms vms_;
  uint64_t admissions_ = 0;    // And changes of quotas, in this epoch, those that failed included.
  uint64_t last_removal_ = 0;  // The number of the first manifest that shows every removal.
  bool busy_ = false;
  bool registry_may_differ_ = true;
  bool reservation_may_differ_ = false;
  bool has_unneeded_backing_ = false;
  Signal idle_;
  size_t discards_ = 0;  // Under way.
  Signal discarded_{loop_};
  Scope scope_;
};

}  // namespace tierswap
