#include "pool/recovery/rollback_check.h"

#include <algorithm>
#include <ranges>

#include "base/rare_path.h"
#include "pool/recovery/tuning.h"
#include "pool/store/changes.h"

namespace tierswap {
namespace {

pb::CounterVerdict judge(const pb::PeerCounter& record, const pb::RebootGaps& gaps) {
  const CommitCounter counter = decode(record.counter());
  bool knows_all_gaps = record.since_incarnation() != 0;
  for (const auto& gap : gaps.gaps()) {
    if (counter > decode(gap.last_commit()) && counter.incarnation < gap.next_incarnation()) {
      return pb::DISK_IS_OLD;
    }
    knows_all_gaps &= record.since_incarnation() < gap.next_incarnation();
  }
  return knows_all_gaps ? pb::NO_LATER_COMMIT : pb::CANNOT_TELL;
}

}  // namespace

RollbackCheck::RollbackCheck(Loop& loop, Journal& journal, const PoolState& state, Peers& peers)
    : journal_(journal),
      state_(state),
      peers_(peers),
      records_(state.peer_counters()),
      answered_(loop) {}

void RollbackCheck::note_reboot(CommitCounter disk, uint32_t new_incarnation) {
  pb::RebootGaps gaps = state_.reboot_gaps();
  auto& gap = *gaps.add_gaps();
  *gap.mutable_last_commit() = encode(disk);
  gap.set_next_incarnation(new_incarnation);
  journal_.append(pool_change::reboot_gaps(gaps));
}

// The counters that survive can still expose a peer's old disk, but can no longer confirm one.
void RollbackCheck::note_data_loss() {
  for (auto& [peer, record] : records_) {
    record.set_since_incarnation(0);
    save(record);
  }
  journal_.append(pool_change::reboot_gaps({}));
}

void RollbackCheck::start(std::function<Task<>()> begin_catch_up) {
  if (state_.is_unconfirmed()) scope_.spawn(verdict_loop(std::move(begin_catch_up)));
  scope_.spawn(record_loop());
}

Task<> RollbackCheck::record_loop() {
  for (;; co_await peers_.changed().wait_for(tuning::kPeerCounterInterval)) {
    for (const PoolNodeId peer : peers_.reachable()) {
      const Told& told = told_[peer];
      const bool is_current =
          told.run == peers_.version_of(peer).value_or(InventoryVersion()).run &&
          told.changes == state_.own_changes();
      if (!is_current && !told.is_in_flight) scope_.spawn(tell(peer));
    }
  }
}

Task<> RollbackCheck::tell(PoolNodeId peer) {
  const uint64_t changes = state_.own_changes();
  pb::Request request;
  *request.mutable_record_counter()->mutable_counter() = encode(journal_.counter());
  *request.mutable_record_counter()->mutable_gaps() = state_.reboot_gaps();
  told_[peer].is_in_flight = true;
  const pb::Reply reply = co_await peers_.call(peer, std::move(request));
  told_[peer].is_in_flight = false;
  if (!reply.has_counter_verdict()) co_return;
  told_[peer] = {reply.inventory_version().run(), changes};
  verdicts_[peer] = std::max(verdicts_[peer], reply.counter_verdict());
  answered_.notify();
}

// It also wakes by itself, since fewer answers are needed once a member has left.
Task<> RollbackCheck::verdict_loop(std::function<Task<>()> begin_catch_up) {
  for (;; co_await answered_.wait_for(tuning::kPeerCounterInterval)) {
    if (count(pb::DISK_IS_OLD) > 0) {
      rare_path<"rollback check: a peer exposes an old disk">();
      co_await begin_catch_up();
      co_return note_data_loss();
    }
    if (has_enough_answers()) co_return journal_.append(pool_change::reboot_gaps({}));
  }
}

size_t RollbackCheck::count(pb::CounterVerdict verdict) const {
  return std::ranges::count(verdicts_ | std::views::values, verdict);
}

bool RollbackCheck::has_enough_answers() const {
  return 2 * count(pb::NO_LATER_COMMIT) >= state_.quorum_base() || awaited().empty();
}

std::vector<PoolNodeId> RollbackCheck::awaited() const {
  std::vector<PoolNodeId> nodes = peers_.all();
  std::erase_if(nodes, [this](PoolNodeId peer) { return verdicts_.contains(peer); });
  return nodes;
}

Task<pb::Reply> RollbackCheck::record(PoolNodeId peer, pb::RecordCounter request) {
  pb::PeerCounter& record = records_[peer];
  pb::Reply reply;
  reply.set_counter_verdict(judge(record, request.gaps()));
  if (reply.counter_verdict() != pb::DISK_IS_OLD &&
      decode(request.counter()) >= decode(record.counter())) {
    record.set_node(std::to_underlying(peer));
    *record.mutable_counter() = request.counter();
    if (record.since_incarnation() == 0) {
      record.set_since_incarnation(request.counter().incarnation());
    }
    save(record);
    co_await journal_.durable();
  }
  co_return reply;
}

void RollbackCheck::save(const pb::PeerCounter& record) {
  journal_.append(pool_change::peer_counter(record));
}

}  // namespace tierswap
