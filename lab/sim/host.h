// A simulated host: the shard of the real host daemon, its VMs, and an operator who adds, changes
// and removes them.
#pragma once

#include "sim/budget_audit.h"
#include "sim/catalog_tracker.h"
#include "sim/move_tracker.h"
#include "sim/node.h"
#include "sim/tenant.h"

namespace tierswap::sim {

class Host final : public Node {
 public:
  Host(World& world, ShardOptions options, uint64_t nvm_bytes);

  const ShardOptions& options() const { return options_; }
  ShardOptions options_for_this_start() const;
  ~Host() override;

  uint32_t id() const { return host_of(options_.owner); }
  uint64_t dram_tier_bytes() const { return daemon_ ? daemon_->shard.dram_tier_bytes() : 0; }
  Shard& shard() { return daemon_->shard; }  // While it is serving.

  MoveTracker& moves() { return daemon_->moves; }           // Likewise.
  CatalogTracker& catalogs() { return daemon_->catalogs; }  // Likewise.
  std::string waiting_for() const { return daemon_ ? daemon_->shard.status().waiting_for() : ""; }
  bool outlasts_a_lease() const { return waiting_for().starts_with("the lease of"); }

  pb::Remedy remedy() const { return daemon_ ? daemon_->shard.status().remedy() : pb::NO_REMEDY; }
  Result<> discard_pages();  // An operator gives up its pool pages, so that it can start.
  // Or takes the newest list of them, although the pool may have lost a newer one.
  Result<> accept_losses(pb::Remedy order);
  uint64_t max_bytes_stored() const;  // By the model, records and their summaries included.
  uint64_t max_bytes_in_pool();       // The part of that which is in the pool. While it is serving.

  // These are carried out when the daemon can. None is tried again after a refusal. A VM whose
  // adding met a crash is removed.
  void order_vm(pb::VmSpec spec, GuestBehavior behavior);
  void order_removal(const std::string& name) { unwanted_.insert(name); }
  bool is_removing(const std::string& name) const { return unwanted_.contains(name); }
  void order_quota(const std::string& name, uint64_t pages) { quotas_[name] = pages; }
  bool has_unanswered_orders() const {
    return !orders_.empty() || !unwanted_.empty() || !quotas_.empty();
  }
  // That includes a removal whose pages are still being discarded.
  bool has_orders() const {
    return has_unanswered_orders() || (daemon_ && daemon_->shard.is_discarding());
  }

  void set_memory_cap(uint64_t bytes);  // It outlives the daemon.

  // While it is serving. A successor reads the journal beside the daemon, and then either takes its
  // place or fails and leaves it running. `unreachable`: another fault has ended both.
  Task<Result<>> reload(bool with_wrong_secret = false);

  // Makes a duplicate daemon: pauses the running one and returns its computer, so that a successor
  // can start on a copy of its disk. When the old one is resumed, it overwrites and frees pages as
  // fast as it can.
  Computer& leave_duplicate();
  void silence_duplicates();  // They then change no page.
  // Once their computers are killed. A network event could wake one whose computer boots again.
  void forget_duplicates();

  void on_request_while_starting(ByteView message);

  bool runs_on_clones = false;  // All its computers have the first one's machine id.
  uint32_t kernel_boots = 0;    // Part of its BootId.
  // Of its power losses. After the others, it serves again while the faults that came with that
  // one still last, and not 33 s later.
  double share_of_new_boot_ids = 0;
  // What its machine's other programs leave for guests and the DRAM tier, beside the reserve for
  // loans. It matters only with Sharing::machine.
  int64_t lendable_pages = 0;
  AllowedFailures allowed_failures;
  bool may_lack_drops = false;  // etcd has lost some that only it had, since the cluster healed.
  CommitCounter began_serving_at;
  // Its own disk is back after an empty one, and etcd had recorded no change of its last run.
  bool may_have_unrecorded_first_change = false;
  // Until the successor serves, these changes are under way, so the pages may have left the pool.
  std::multimap<VmId, PageRange> changed_by_duplicates;
  Time last_lacked_room = Time::min();
  uint64_t max_charged_journal_bytes = 0;  // So far. A log outlasts the VMs that made it long.
  std::map<std::string, Tenant> tenants;
  BudgetAudit budget_audit{*this};

 private:
  struct Daemon {
    Daemon(Host& host, Machine machine);

    Loop& loop;
    std::map<std::string, VmBackends> vms;
    Shard shard;
    MoveTracker moves{loop, shard};
    CatalogTracker catalogs;
    std::optional<Scope> scope{std::in_place};
  };

  Task<Result<>> run_daemon() override;
  void destroy_daemon() override;
  void on_machine_lost() override;
  Task<> follow_daemon(bool with_wrong_secret,
                       Promise<Result<std::shared_ptr<StoredIndex>>> followed);
  void on_open(Daemon& daemon, const VmBackends& vm);
  void on_close(Daemon& daemon, SwapSpace& space);
  void on_background_change(VmId vm, PageNo page, BackgroundChange kind);
  void on_demoted(Daemon& daemon, VmId vm, PageNo page, Serial segment, uint32_t slot);
  void detach_tenants();
  Task<> carry_out_orders();
  Task<> add_vm(pb::VmSpec spec, GuestBehavior behavior);
  Task<> remove_vm(std::string name);
  Task<> set_quota(std::string name, uint64_t pages);
  Task<> write_as_duplicate(Loop& loop, SwapSpace& space);

  ShardOptions options_;
  // Its operator gives --take-over until it has served on a copy of its disk, which may be old.
  bool is_moving_ = false;
  bool has_had_other_disk_ = false;   // By a fault or a move, at any time.
  bool may_lack_last_moves_ = false;  // It was started on an old disk, without its rollback marker.
  bool may_have_old_vms_ = false;     // An order has said that its list of VMs may be out of date.
  std::deque<std::pair<pb::VmSpec, GuestBehavior>> orders_;
  std::map<std::string, uint64_t> quotas_;
  std::set<std::string> unwanted_;
  std::set<VmId> removed_;
  std::vector<std::unique_ptr<Daemon>> duplicates_;
  std::unique_ptr<Daemon> daemon_;
  std::shared_ptr<StoredIndex> preloaded_;  // By a reload, until its daemon is made.
  uint32_t daemons_started_ = 0;
};

}  // namespace tierswap::sim
