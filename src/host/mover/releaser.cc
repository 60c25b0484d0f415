#include "host/mover/releaser.h"

#include "base/rare_path.h"
#include "format/segment.h"
#include "host/ledger/tuning.h"
#include "host/mover/tuning.h"
#include "io/on_worker.h"
#include "io/yield_budget.h"

namespace tierswap {
namespace {

uint64_t dead_bytes(const SegmentTable& segments) {
  return segments.bytes() - segments.live_bytes();
}

}  // namespace

Releaser::Releaser(Loop& loop, Index& index, IndexWriter& index_writer, PoolLinks& links,
                   const Uploader& uploader, Ledger& ledger, const Reclaimer& reclaimer)
    : loop_(loop),
      index_(index),
      index_writer_(index_writer),
      links_(links),
      uploader_(uploader),
      ledger_(ledger),
      reclaimer_(reclaimer) {
  scope_.spawn(release_loop());
}

// The nodes' rounds begin together, so that they share one catalog and one commit. A slow node
// holds up only its own.
Task<> Releaser::release_loop() {
  for (Time last_round = loop_.now();;) {
    co_await loop_.sleep(tuning::kReleaseInterval);
    // The slots that paged guests free are reported in batches, and a round would cut one short.
    if (index_.segments().has_changes() && loop_.now() < last_round + tuning::kLazyCatalogInterval)
      continue;
    last_round = loop_.now();
    if (!may_release()) continue;
    known_dead_bytes_ = dead_bytes(index_.segments());
    for (const Link& link : links_.all()) {
      if (link->is_up() && holders_[link->id()].next_round <= loop_.now())
        scope_.spawn(run_round(link));
    }
  }
}

bool Releaser::may_release() const {
  return !reclaimer_.is_sparing() && ledger_.has_published() && ledger_.can_publish();
}

bool Releaser::is_far_behind() {
  const SegmentTable& segments = index_.segments();
  known_dead_bytes_ = std::min(known_dead_bytes_, dead_bytes(segments));
  return dead_bytes(segments) - known_dead_bytes_ >
         segments.bytes() / tuning::kUnreleasedPartDivisor;
}

// A round that is under way may have passed these segments already, so another must follow it.
Task<> Releaser::catch_up() {
  if (!is_far_behind() || !may_release()) co_return;
  known_dead_bytes_ = dead_bytes(index_.segments());
  const uint64_t demand = ++demands_;
  for (const Time end = loop_.now() + tuning::kMaxWaitForReleases;
       loop_.now() < end && may_release();) {
    bool is_served = true;
    for (const Link& link : links_.all()) {
      const Holder& holder = holders_[link->id()];
      if (!link->is_up() || holder.served_demands >= demand) continue;
      if (holder.next_round <= loop_.now()) scope_.spawn(run_round(link));
      is_served &= holder.next_round != kNever;
    }
    if (is_served) break;
    co_await round_ended_.wait(end);
  }
}

Task<> Releaser::run_round(Link link) {
  Holder& holder = holders_[link->id()];
  holder.next_round = kNever;
  const uint64_t demands = demands_;
  const uint64_t connection = link->writes.connections();
  if (std::exchange(holder.connection, connection) != connection) holder.told.clear();
  const std::vector<Due> due = co_await find_due(link);
  bool goes_on = due.empty() || co_await make_final();
  for (std::span rest(due); goes_on && !rest.empty();) {
    const auto batch = rest.first(std::min<size_t>(rest.size(), kMaxReleasesPerRequest));
    rest = rest.subspan(batch.size());
    goes_on = co_await send(link, batch);
  }
  holder.next_round = loop_.now() + (goes_on ? 0s : tuning::kReleaseRetryDelay);
  holder.served_demands = demands;
  round_ended_.notify();
}

// A later refill gets a generation that the release does not cover. Nothing else makes a slot of a
// settled segment current again.
Task<std::vector<Releaser::Due>> Releaser::find_due(Link link) {
  SegmentTable& segments = index_.segments();
  std::map<Serial, Told>& told = holders_[link->id()].told;
  std::vector<Due> due;
  YieldBudget yield_budget(loop_);
  uint32_t seen = 0;
  for (auto at = segments.by_name().begin();
       at != segments.by_name().end() && due.size() < tuning::kMaxReleasesPerRound;) {
    const auto [name, handle] = *at++;
    const Segment& segment = segments.at(handle);
    if (is_due(segment, *link) && !segment.is_being_refilled && uploader_.is_settled(name) &&
        !index_.has_fallback_in(handle)) {
      Due& it = due.emplace_back(pb::Release(), Told{segment.generation, segment.live_bytes});
      *it.release.mutable_name() = encode(name);
      *it.release.mutable_below() = encode(uploader_.next_generation());
      it.release.set_needed(segment.current);
    }
    if (++seen % tuning::kSegmentSearchSlice != 0) continue;
    co_await yield_budget.step();
    at = segments.by_name().upper_bound(name);
  }
  if (told.size() > 2 * segments.count())
    std::erase_if(told, [&](const auto& it) { return !segments.find(it.first); });
  co_return due;
}

// An empty segment is dropped.
bool Releaser::is_due(const Segment& segment, const PoolLink& link) const {
  const uint64_t worthwhile =
      segment.live_bytes +
      std::max(segment.bytes / tuning::kReleasedPartDivisor, link.credit.block_bytes());
  if (segment.live_bytes == 0 || segment.bytes - summary_bytes(segment.slots) < worthwhile ||
      std::ranges::count(segment.holders, link.id()) == 0)
    return false;
  const std::map<Serial, Told>& told = holders_.at(link.id()).told;
  const auto last = told.find(segment.name);
  return last == told.end() || last->second.generation != segment.generation ||
         last->second.live_bytes >= worthwhile;
}

Task<bool> Releaser::make_final() {
  const Time deadline = loop_.now() + tuning::kReleaseTimeout;
  if (!co_await ledger_.publish(deadline) || !co_await ledger_.record_in_pool(deadline))
    co_return false;
  co_await index_writer_.durable();
  co_return true;
}

Task<bool> Releaser::send(Link link, std::span<const Due> batch) {
  pb::Request request;
  for (const Due& it : batch) *request.mutable_release_slots()->add_releases() = it.release;
  auto sign_all = [&signer = links_.signer(), request]() mutable {
    for (pb::Release& release : *request.mutable_release_slots()->mutable_releases())
      sign(signer, release);
    return request;
  };
  request = co_await on_worker(loop_, std::move(sign_all));
  const Result<> kept = outcome(
      co_await links_.call(link, &PoolLink::writes, std::move(request), tuning::kReleaseTimeout));
  // One of the copies is being refilled. The node has kept the other releases, and the next round
  // sends them all again. A pause would let every free until then go unreleased.
  if (failed_with(kept, Code::conflict)) co_return true;
  // A node of release 0.2.0 knows no such request. Its upgrade brings a new connection.
  if (!kept && !failed_with(kept, Code::invalid)) co_return false;
  rare_path<"mover: dead slots are released">();
  for (const Due& it : batch) holders_[link->id()].told[decode(it.release.name())] = it.told;
  co_return true;
}

}  // namespace tierswap
