#include "host/shard.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/rare_path.h"
#include "host/admission.h"
#include "host/backing.h"
#include "host/mover/cleaner.h"
#include "host/mover/compactor.h"
#include "host/recovery.h"
#include "host/reporter.h"
#include "registry/disk_check.h"
#include "registry/retirement_watch.h"

namespace tierswap {
namespace {

Journal::Options journal_options(const ShardOptions& options, uint64_t nvm_bytes) {
  return {.label = fmt::format("{} of cluster {}", disk_name(options.owner), options.cluster),
          .extent_bytes = host_extent_bytes(nvm_bytes)};
}

}  // namespace

// In order of construction. The optional parts start work of their own, so each waits its turn.
struct Shard::Parts {
  Machine machine;
  ShardOptions options;
  Callbacks callbacks;
  std::string waiting_for = "its journal to be read";
  ShardStats stats;
  Backlog backlog{options.least_backlog};
  std::unique_ptr<Policy> policy = make_policy(options.policy);
  Index index{machine.loop, options.secret, *policy};
  Journal journal{machine, index, journal_options(options, machine.nvm.size())};
  DiskCheck disk_check{machine, journal, disk_name(options.owner)};
  Reporter reporter{machine, stats, journal};
  Stage stage{journal, index};
  DramTier dram{machine.loop, options.dram_bytes};
  LocalLog local{machine, journal, index, stage};
  std::optional<PoolLinks> links;
  std::optional<PoolClient> pool;
  std::optional<Promoter> promoter;
  std::optional<Cleaner> cleaner;
  std::optional<Compactor> compactor;
  std::optional<Admission> admission;
  Scope scope;

  Tiers tiers() { return {machine.loop, index, stage, dram, local, *pool, stats, backlog}; }
  auto not_serving() const { return fail(Code::unreachable, "the host waits for " + waiting_for); }

  Task<> spare_former_disk();
  Task<Epoch> begin_epoch();
  Task<> join_pool(Epoch epoch);
  void serve();
  Task<> step_down(Epoch outranked_by);
  Future<> record_standing(pb::HostChange::Standing standing);
};

// A new epoch condemns the former disk, which may only have been left unmounted. While no recovery
// is possible, that would gain nothing. Waiting is as safe as having started later.
Task<> Shard::Parts::spare_former_disk() {
  waiting_for = "etcd, to confirm that its disk is current";
  if (!co_await disk_check.suspects_loss()) co_return;
  spdlog::warn("this disk is old or empty; if it is the wrong one, stop this daemon now");
  waiting_for = "etcd and all pool nodes but one, to recover after losing its disk";
  co_await await_pool(machine);
}

Task<Epoch> Shard::Parts::begin_epoch() {
  waiting_for = "etcd, to confirm that its disk is current";
  const DiskVerdict verdict = co_await disk_check.examine(index.standing().outranked_by());
  const bool recovering = verdict.lost_data || index.standing().recovering();
  if (recovering) spdlog::warn("this disk is old or empty; recovering what the pool holds");

  // A registry that has gone back in time issues an incarnation twice. The pool would take two runs
  // of one epoch for the same, so each incarnation counts its boots from a random point.
  const uint32_t former = journal.mark().incarnation;
  const uint32_t last_boot =
      former == verdict.incarnation ? index.standing().boot() : machine.loop.random() % INT32_MAX;
  pb::HostChange change;
  change.set_forget_pages(recovering);
  change.mutable_standing()->set_boot(last_boot + 1);
  change.mutable_standing()->set_recovering(recovering);
  change.mutable_standing()->set_unfenced(index.standing().unfenced() ||
                                          (former != 0 && former != verdict.incarnation));
  stage.append(change);
  journal.set_incarnation(verdict.incarnation);
  co_await stage.durable();
  // A pool node that loses a fence takes it back from this mark.
  co_await disk_check.confirm(recovering || index.standing().unfenced());
  co_return make_epoch(verdict.incarnation, index.standing().boot());
}

Task<> Shard::Parts::join_pool(Epoch epoch) {
  links.emplace(machine, index, stage, options.owner, epoch,
                [this](Epoch higher) { scope.spawn(step_down(higher)); });
  const bool recovering = index.standing().recovering();
  const bool unfenced = index.standing().unfenced();
  if (recovering || unfenced) {
    Recovery recovery(machine, *links, index, stage, stats, waiting_for);
    co_await (recovering ? recovery.run() : recovery.fence());
  }
  pool.emplace(machine.loop, *links, index, stage, stats, journal.extent_bytes(),
               pool_backing(index.total_quota(), machine.nvm.size(), options.overbook));
  if (!recovering && !unfenced) co_return;

  // Otherwise a later loss could go by a catalog that this recovery did not see, or that a double
  // left on the one node which is not fenced. A pool of two prevents that by itself, so a reboot
  // does not wait for ever on it.
  waiting_for = "two pool nodes, to record what it has in the pool";
  const bool must_publish = recovering || links->all().size() > 2;
  if (links->all().size() >= 2)
    co_await pool->catalog.publish(must_publish ? kNever : machine.loop.now() + 1s);
  co_await record_standing({});
}

void Shard::Parts::serve() {
  promoter.emplace(tiers(), options.promotion_bytes_per_second);
  cleaner.emplace(tiers(), *promoter);
  compactor.emplace(tiers());
  admission.emplace(machine, tiers(), options, journal.mark().incarnation, *policy, *promoter,
                    callbacks);
}

// The pool has seen a later run of this shard, so this disk is not the current one.
Task<> Shard::Parts::step_down(Epoch outranked_by) {
  rare_path<"host: fenced by the pool">();
  pb::HostChange::Standing standing;
  standing.set_recovering(true);
  standing.set_outranked_by(incarnation_of(outranked_by));
  co_await record_standing(standing);
  machine.witness.erase();
  co_await machine.loop.halt("another daemon has taken over this host's VMs");
}

// Within the present boot.
Future<> Shard::Parts::record_standing(pb::HostChange::Standing standing) {
  pb::HostChange change;
  standing.set_boot(index.standing().boot());
  *change.mutable_standing() = standing;
  stage.append(change);
  return stage.durable();
}

Shard::Shard(Machine machine, ShardOptions options, Callbacks callbacks) {
  ensure(make_policy(options.policy) != nullptr, "the policy's name has been checked");
  parts_.reset(new Parts{machine, std::move(options), std::move(callbacks)});
  parts_->index.on_version_gone = [this](Version version) { parts_->dram.erase(version); };
}

Shard::~Shard() = default;

Task<Result<>> Shard::start() {
  RetirementWatch retirement(parts_->machine, host_name(host_of(parts_->options.owner)));
  co_await retirement.first_check();
  if (const auto opened = co_await parts_->journal.open(); !opened) co_return opened;
  parts_->local.claim_extents();
  parts_->journal.start();
  co_await parts_->spare_former_disk();
  co_await parts_->join_pool(co_await parts_->begin_epoch());
  parts_->serve();
  co_return {};
}

Task<Result<>> Shard::add_vm(pb::VmSpec spec) {
  if (!parts_->admission) co_return parts_->not_serving();
  co_return co_await parts_->admission->add(std::move(spec));
}

Task<Result<>> Shard::remove_vm(std::string name) {
  if (!parts_->admission) co_return parts_->not_serving();
  co_return co_await parts_->admission->remove(std::move(name));
}

Task<Result<>> Shard::set_quota(std::string name, uint64_t quota_bytes) {
  if (!parts_->admission) co_return parts_->not_serving();
  co_return co_await parts_->admission->set_quota(std::move(name), quota_bytes);
}

Place Shard::place_of(VmId vm, PageNo page) const {
  return parts_->index.vms().at(vm).table.get(page).place;
}

pb::PageMap Shard::map_of(const std::string& vm,
                          const std::function<bool(PageNo)>& in_guest) const {
  return parts_->admission->vms().at(vm).map(in_guest);
}

pb::ShardStatus Shard::status() const {
  Parts& parts = *parts_;
  if (parts.admission) return parts.reporter.status(parts.tiers(), *parts.links, *parts.admission);
  pb::ShardStatus status;
  status.set_waiting_for(parts.waiting_for);
  return status;
}

}  // namespace tierswap
