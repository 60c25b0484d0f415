#include "host/mover/compactor.h"

#include "base/rare_path.h"
#include "format/segment.h"
#include "host/pool/summary.h"
#include "io/gather.h"

namespace tierswap {
namespace {

constexpr Duration kPeriod = 200ms;
constexpr Duration kReadPatience = 3s;
constexpr Duration kUnreadablePause = 10s;
constexpr size_t kMostSources = 16;
// Rounding a segment of this many blocks up wastes about 3%.
constexpr uint64_t kBlocksInSegment = 16;
// The share of a segment that must be garbage for its compaction to pay.
constexpr double kEasyGarbage = 0.5;
constexpr double kTightGarbage = 0.05;
constexpr double kGarbageForSlack = 6;
constexpr double kMostGarbage = 0.8;

double garbage_share(uint64_t live_bytes, uint64_t bytes) {
  return 1 - static_cast<double>(live_bytes) / static_cast<double>(bytes);
}

// At most; what a compaction would write for it.
uint64_t kept_bytes(const Segment& segment) {
  return segment.live_bytes + summary_bytes(segment.slots);
}

bool is_on(const Segment& segment, PoolNodeId node) {
  return std::ranges::count(segment.holders, node) > 0;
}

}  // namespace

Compactor::Compactor(Tiers tiers) : tiers_(tiers) { scope_.spawn(keep_compacting()); }

Task<> Compactor::keep_compacting() {
  for (;;) {
    const uint32_t refusals_before = refusals_;
    if (is_worthwhile() && co_await compact(choose())) continue;
    // The last haul's sources may have yet to be dropped, or a smaller haul may fit.
    const bool hopeful = refusals_ > refusals_before && refusals_ < 3;
    co_await tiers_.loop.sleep(tiers_.loop.jitter(hopeful ? kPeriod / 20 : kPeriod));
  }
}

bool Compactor::is_worthwhile() const {
  const SegmentTable& segments = tiers_.index.segments();
  if (segments.bytes() == 0 || !tiers_.pool.catalog.is_reachable()) return false;
  const Uploader& uploader = tiers_.pool.uploader;
  return uploader.pool_is_tight() || is_mostly_garbage() || uploader.overused_node();
}

bool Compactor::is_mostly_garbage() const {
  const SegmentTable& segments = tiers_.index.segments();
  return garbage_share(segments.live_bytes(), segments.bytes()) > kEasyGarbage;
}

// A segment that is losing pages often empties by itself, so it is left for as long as there is
// room: the bar comes down with the pool's slack.
double Compactor::least_garbage() const {
  return std::clamp(kGarbageForSlack * tiers_.pool.uploader.pool_slack(), kTightGarbage,
                    is_mostly_garbage() ? kEasyGarbage : kMostGarbage);
}

std::vector<Serial> Compactor::choose() {
  const Uploader& uploader = tiers_.pool.uploader;
  // After a node's outage, the others may be full and it empty. Whatever is moved gets a copy
  // there.
  if (const auto underused = uploader.underused_node(); underused && uploader.pool_is_tight()) {
    auto names = choose_for([&](const Segment& it) { return !is_on(it, *underused); });
    if (!names.empty()) return names;
  }
  if (const auto overused = uploader.overused_node()) {
    rare_path<"mover: segments are moved off an overused node">();
    auto names = choose_for([&](const Segment& it) { return is_on(it, *overused); });
    if (!names.empty()) return names;
  }
  return choose_for(nullptr);
}

std::vector<Serial> Compactor::choose_for(const std::function<bool(const Segment&)>& is_misplaced) {
  SegmentTable& segments = tiers_.index.segments();
  std::erase_if(unreadable_until_,
                [&](const auto& entry) { return entry.second <= tiers_.loop.now(); });
  const Uploader& uploader = tiers_.pool.uploader;
  const double least = least_garbage();
  const bool tight = uploader.pool_is_tight();
  const uint64_t block = uploader.block_bytes();
  const uint64_t room = uploader.compaction_room();
  Candidates emptiest;
  for (const auto& [name, handle] : segments.by_name()) {
    const Segment& segment = segments.at(handle);
    const uint64_t freed = freed_bytes(segment, tight);
    if (kept_bytes(segment) > std::min(freed, room)) continue;
    const double garbage = garbage_share(kept_bytes(segment), freed);
    const bool pays = is_misplaced ? is_misplaced(segment) : garbage >= least;
    if (segment.live_bytes == 0 || !pays) continue;
    if (unreadable_until_.contains(name) || !tiers_.pool.reader.is_reachable(segment)) continue;
    emptiest.emplace(garbage, &segment);
    if (emptiest.size() > kMostSources) emptiest.erase(std::prev(emptiest.end()));
  }
  // The emptiest may be a crumb that fits with no other, and must not hold up the rest.
  for (; !emptiest.empty(); emptiest.erase(emptiest.begin())) {
    auto names = first_haul(emptiest, block, is_misplaced != nullptr);
    if (!names.empty()) return names;
  }
  return {};
}

// For each copy. A compaction borrows from the nodes' reserves, and what it frees on a node that is
// leaving or down does not repay them. Once they were spent, nothing could make room again.
uint64_t Compactor::freed_bytes(const Segment& segment, bool tight) const {
  const Uploader& uploader = tiers_.pool.uploader;
  const uint64_t copies = tight ? std::min<size_t>(2, uploader.writable_among(segment.holders)) : 2;
  return round_up(segment.bytes, uploader.block_bytes()) * copies / 2;
}

// Empty unless it frees a block or evens out the nodes, or a small segment would be moved for ever.
std::vector<Serial> Compactor::first_haul(const Candidates& emptiest, uint64_t block,
                                          bool evens_out) const {
  const uint64_t usual = std::max<uint64_t>(tiers_.local.extent_bytes(), kBlocksInSegment * block);
  const uint64_t most = std::min(usual, tiers_.pool.uploader.compaction_room());
  const bool tight = tiers_.pool.uploader.pool_is_tight();
  std::vector<Serial> names;
  uint64_t kept = 0;
  uint64_t freed = 0;
  for (const auto& [garbage, segment] : emptiest) {
    if (!names.empty() && kept + kept_bytes(*segment) > most) continue;
    kept += kept_bytes(*segment);
    freed += freed_bytes(*segment, tight);
    names.push_back(segment->name);
  }
  if (!evens_out && round_up(kept, block) >= freed) names.clear();
  if (evens_out && !names.empty()) rare_path<"mover: segments are moved to even out the nodes">();
  return names;
}

Task<bool> Compactor::compact(std::vector<Serial> names) {
  Haul haul;
  std::vector<Task<Result<>>> collecting;
  for (const Serial name : names) collecting.push_back(collect(name, haul));
  const std::vector<Result<>> collected = co_await gather(std::move(collecting));
  for (size_t i = 0; i < names.size(); ++i) {
    if (!collected[i]) unreadable_until_[names[i]] = tiers_.loop.now() + kUnreadablePause;
  }
  if (haul.cargo.empty()) co_return false;
  // Only a catalog frees the sources. If it must move to another node, it needs the last room
  // first.
  if (tiers_.pool.uploader.pool_is_tight() && !co_await publish()) co_return false;
  rare_path<"mover: pool segments are compacted">();
  uint64_t written = 0;
  const auto shipped = co_await ship(tiers_, haul.cargo, haul.demoted_at, true, written);
  refusals_ = failed_with(shipped, Code::no_space) ? refusals_ + 1 : 0;
  tiers_.stats.compacted_bytes += 2 * written;
  // The old segments are retired after the next catalog; until then they still look like garbage.
  co_return shipped&& co_await publish();
}

Task<bool> Compactor::publish() {
  return tiers_.pool.catalog.publish(tiers_.loop.now() + kReadPatience);
}

Task<Result<>> Compactor::collect(Serial name, Haul& haul) {
  SegmentTable& segments = tiers_.index.segments();
  if (!segments.find(name)) co_return {};
  const Segment segment = *segments.find(name);
  haul.demoted_at = std::max(haul.demoted_at, segment.demoted_at);
  const auto owners = co_await read_summary(tiers_.pool.reader, segments.by_name().at(name),
                                            segment, tiers_.loop.now() + kReadPatience);
  if (!owners) co_return fail(owners);
  const auto whole = co_await read(name, 0, segment.bytes, nullptr, haul);
  if (!whole) co_return fail(whole);

  Breather breather(tiers_.loop);
  for (const auto& [ref, entry] : *owners) {
    Cargo item{ref, entry, whole->substr(entry.place.offset(), entry.place.length())};
    if (!if_unchanged(tiers_.index, item)) continue;
    co_await breather.step();
    if (!is_sound(tiers_.index, item)) {
      const auto mended =
          co_await read(name, entry.place.offset(), entry.place.length(), &item, haul);
      if (!mended) co_return fail(mended);
      item.record = *mended;
    }
    haul.cargo.push_back(item);
  }
  co_return {};
}

// With `expected`, takes only a copy that is sound.
Task<Result<ByteView>> Compactor::read(Serial name, uint32_t offset, uint32_t length,
                                       const Cargo* expected, Haul& haul) {
  ByteView kept;
  const auto accept = [&](ByteView bytes) {
    if (expected && !is_sound(tiers_.index, {expected->ref, expected->from, bytes})) return false;
    kept = haul.buffers.emplace_back(bytes);
    return true;
  };
  const auto found = co_await tiers_.pool.reader.read({name, offset, length, accept},
                                                      tiers_.loop.now() + kReadPatience);
  if (!found) co_return fail(found);
  co_return kept;
}

}  // namespace tierswap
