#include "host/recovery/roll_call.h"

#include "base/rare_path.h"
#include "host/recovery/tuning.h"
#include "registry/tuning.h"

namespace tierswap {

HostRollCall::HostRollCall(Loop& loop, DiskCheck& disk_check, PoolLinks& links,
                           ProgressRecorder& progress, Host host)
    : loop_(loop),
      disk_check_(disk_check),
      links_(links),
      progress_(progress),
      host_(std::move(host)) {
  scope_.spawn(run());
}

Task<> HostRollCall::run() {
  for (;; co_await loop_.sleep(tuning::kRollCallInterval)) {
    if (!disk_check_.owes_roll_call()) waiting_for_.clear();
    const pb::Era era = co_await disk_check_.until_roll_call_is_owed();
    is_after_restore_ = is_restored_since(disk_check_.last_roll_call(), era);
    if (waiting_for_.empty()) waiting_for_ = "the pool";
    waiting_for_ = co_await try_to_finish(era);
  }
}

// Returns what it still waits for.
Task<std::string> HostRollCall::try_to_finish(pb::Era era) {
  if (!host_.is_confirmed()) co_return "a majority of the pool nodes, to confirm its disk";
  if (!co_await links_.refresh()) co_return "etcd";
  const bool has_pool = host_.has_pool();
  if (has_pool) {
    const std::vector<PoolNodeId> unheard = co_await call_pool(era.id());
    if (links_.all().empty()) co_return "the pool nodes to start";
    if (is_after_restore_ ? !unheard.empty() : 2 * unheard.size() >= links_.all().size())
      co_return node_names(unheard);
    // Those that have answered may have lost a successor's fence.
    waiting_for_ = "a majority of the pool nodes to catch up";
    if (!co_await progress_.confirm_epoch(loop_.now() + tuning::kMaxRecoveryCallTimeout))
      co_return waiting_for_;
  } else if (is_after_restore_ && !era.is_new_cluster() && trusted_restore_ != era.restore()) {
    restore_in_doubt_ = era.restore();
    co_return "an operator: it has no pool, and etcd may have forgotten that it was replaced";
  }
  if (has_pool && is_after_restore_) {
    if (std::string awaited = co_await await_roll_calls_of_pool(era); !awaited.empty())
      co_return awaited;
  }
  if (is_after_restore_) {
    // It has heard the pool, so etcd may record its counter, which the rest needs.
    pb::RollCall heard = disk_check_.last_roll_call();
    heard.set_era(era.id());
    if (!co_await disk_check_.publish_roll_call(heard)) co_return "etcd";
    if (std::string awaited = co_await host_.record_again(era.restore()); !awaited.empty())
      co_return awaited;
    rare_path<"host: a roll call after a restore">();
  }
  co_return co_await disk_check_.publish_roll_call(roll_call_in(era)) ? "" : "etcd";
}

Task<std::string> HostRollCall::await_roll_calls_of_pool(pb::Era era) {
  auto records = co_await links_.registry().pool_disks();
  if (!records) co_return "etcd";
  std::vector<PoolNodeId> late;
  for (const Link& link : links_.all()) {
    if (is_restored_since((*records)[link->id()].roll_call(), era)) late.push_back(link->id());
  }
  co_return late.empty() ? "" : node_names(late) + " to reach etcd and every other pool node";
}

// Returns the nodes that have yet to answer. One that has heard a successor stops this daemon.
Task<std::vector<PoolNodeId>> HostRollCall::call_pool(uint64_t era) {
  for (const Link& link : std::vector(links_.all())) {
    if (heard_in_[link->id()] == era || !link->writes.responsive()) continue;
    pb::Request request;
    request.mutable_fence();
    const pb::Reply reply = co_await links_.call(link, &PoolLink::writes, std::move(request),
                                                 tuning::kMaxRecoveryCallTimeout);
    if (reply.has_fence()) heard_in_[link->id()] = era;
  }
  std::vector<PoolNodeId> unheard;
  for (const Link& link : links_.all()) {
    if (heard_in_[link->id()] != era) unheard.push_back(link->id());
  }
  co_return unheard;
}

}  // namespace tierswap
