#include "pool/recovery/roll_call.h"

#include "base/rare_path.h"
#include "registry/tuning.h"

namespace tierswap {

Task<> PoolRollCall::run() {
  for (;; co_await loop_.sleep(tuning::kRollCallInterval)) {
    if (!disk_check_.owes_roll_call()) waiting_for_.clear();
    const pb::Era era = co_await disk_check_.until_roll_call_is_owed();
    if (waiting_for_.empty()) waiting_for_ = "the other pool nodes";
    waiting_for_ = co_await try_to_finish(era);
  }
}

// Returns what it still waits for.
Task<std::string> PoolRollCall::try_to_finish(pb::Era era) {
  if (!co_await membership_.refresh()) co_return "etcd";
  // An emptied etcd lists only the nodes that have reached it since.
  if (membership_.others().empty()) co_return "another pool node";
  for (const auto& [peer, address] : membership_.others()) {
    if (heard_after_[peer] != era.restore() && co_await hear(peer))
      heard_after_[peer] = era.restore();
  }
  std::vector<PoolNodeId> unheard;
  for (const auto& [peer, address] : membership_.others()) {
    if (heard_after_[peer] != era.restore()) unheard.push_back(peer);
  }
  if (!unheard.empty()) co_return node_names(unheard);
  if (state_.catching_up() || state_.is_unconfirmed()) co_return "its catching up to end";
  rare_path<"pool node: a roll call after a restore">();
  co_return co_await disk_check_.publish_roll_call(roll_call_in(era)) ? "" : "etcd";
}

// Any request would do, provided that it leaves after the era was read.
Task<bool> PoolRollCall::hear(PoolNodeId peer) {
  if (catch_up_.has_drained_before(peer)) co_return true;
  if (!peers_.version_of(peer) || !witnesses_.has_reported(peer)) co_return false;
  pb::Request request;
  request.mutable_list_catalogs();
  co_return (co_await peers_.call(peer, std::move(request))).has_catalog_list();
}

}  // namespace tierswap
