#include "host/mover/compactor.h"

#include "base/rare_path.h"
#include "host/pool_client/summary.h"
#include "io/gather.h"
#include "io/yield_budget.h"

namespace tierswap {
namespace {

constexpr Duration kPeriod = 200ms;
constexpr Duration kReadPatience = 3s;
constexpr Duration kProbePause = 1s;

}  // namespace

Compactor::Compactor(Tiers tiers) : tiers_(tiers), chooser_(tiers) {
  scope_.spawn(keep_compacting());
  scope_.spawn(keep_probing_damaged());
}

Task<> Compactor::keep_compacting() {
  for (;;) {
    const uint32_t refusals_before = refusals_;
    if (chooser_.is_worthwhile() && co_await compact(chooser_.choose())) continue;
    // The last haul's sources may have yet to be dropped, or a smaller haul may fit.
    const bool hopeful = refusals_ > refusals_before && refusals_ < 3;
    co_await tiers_.loop.sleep(tiers_.loop.jitter(hopeful ? kPeriod / 20 : kPeriod));
  }
}

// Reading a damaged segment takes seconds, so it is tried here, where it holds up no compaction.
Task<> Compactor::keep_probing_damaged() {
  for (;; co_await tiers_.loop.sleep(kProbePause)) {
    for (const Serial name : std::set(chooser_.damaged())) {
      MoveBatch unused;
      if (co_await collect(name, unused)) chooser_.damaged().erase(name);
    }
  }
}

Task<bool> Compactor::compact(std::vector<Serial> names) {
  MoveBatch haul;
  std::vector<Task<Result<>>> collecting;
  for (const Serial name : names) collecting.push_back(collect(name, haul));
  const std::vector<Result<>> collected = co_await gather(std::move(collecting));
  for (size_t i = 0; i < names.size(); ++i) {
    if (failed_with(collected[i], Code::lost)) {
      rare_path<"mover: a damaged segment stays">();
      chooser_.damaged().insert(names[i]);
    } else if (!collected[i]) {
      chooser_.note_unreadable(names[i]);
    }
  }
  if (haul.cargo.empty()) co_return false;
  // Only a catalog frees the sources. If it must move to another node, it needs the last room
  // first.
  if (tiers_.pool.room.is_tight() && !co_await publish()) co_return false;
  rare_path<"mover: pool segments are compacted">();
  uint64_t written = 0;
  const auto shipped = co_await ship(tiers_, haul.cargo, haul.demoted_at, true, written);
  refusals_ = failed_with(shipped, Code::no_space) ? refusals_ + 1 : 0;
  tiers_.stats.compacted_bytes += 2 * written;
  if (!shipped) co_return false;
  // The old segments are retired after the next catalog; until then they still look like garbage.
  co_return co_await publish();
}

Task<bool> Compactor::publish() {
  return tiers_.pool.catalog.publish(tiers_.loop.now() + kReadPatience);
}

Task<Result<>> Compactor::collect(Serial name, MoveBatch& haul) {
  SegmentTable& segments = tiers_.index.segments();
  if (!segments.find(name)) co_return {};
  const Segment segment = *segments.find(name);
  haul.demoted_at = std::max(haul.demoted_at, segment.demoted_at);
  const auto owners = co_await read_summary(tiers_.pool.reader, segments.by_name().at(name),
                                            segment, tiers_.loop.now() + kReadPatience);
  if (!owners) co_return fail(owners);
  auto whole = co_await read(name, 0, segment.bytes, nullptr, haul);
  // Zeros fail every record's check, so each is then read alone.
  if (failed_with(whole, Code::lost)) whole = haul.keep(Bytes(segment.bytes, '\0'));
  if (!whole) co_return fail(whole);

  // All of the segment's live records move, or none. Moving some would spend the pool's reserve and
  // free nothing to repay it with.
  std::vector<MovedRecord> live;
  YieldBudget yield_budget(tiers_.loop);
  for (const auto& [ref, entry] : *owners) {
    MovedRecord item{ref, entry, whole->substr(entry.place.offset(), entry.place.length())};
    co_await yield_budget.step();
    if (!if_unchanged(tiers_.index, item)) continue;
    if (!is_sound(tiers_.index, item)) {
      const auto mended =
          co_await read(name, entry.place.offset(), entry.place.length(), &item, haul);
      if (!mended) co_return fail(mended);
      item.record = *mended;
    }
    live.push_back(item);
  }
  haul.cargo.insert(haul.cargo.end(), live.begin(), live.end());
  co_return {};
}

// With `expected`, takes only a copy that is sound.
Task<Result<ByteView>> Compactor::read(Serial name, uint32_t offset, uint32_t length,
                                       const MovedRecord* expected, MoveBatch& haul) {
  ByteView kept;
  const auto accept = [&](ByteView bytes) {
    if (expected && !is_sound(tiers_.index, {expected->ref, expected->from, bytes})) return false;
    kept = haul.keep(Bytes(bytes));
    return true;
  };
  const auto found = co_await tiers_.pool.reader.read({name, offset, length, accept},
                                                      tiers_.loop.now() + kReadPatience);
  if (!found) co_return fail(found);
  co_return kept;
}

}  // namespace tierswap
