#include "host/mover/source_chooser.h"

#include "base/rare_path.h"
#include "format/segment.h"
#include "host/mover/tuning.h"
#include "io/yield_budget.h"

namespace tierswap {
namespace {

double garbage_share(uint64_t live_bytes, uint64_t bytes) {
  return 1 - static_cast<double>(live_bytes) / static_cast<double>(bytes);
}

// What a compaction would write for the segment, at most, once it has dropped the swap-cache
// copies.
uint64_t kept_bytes(const Segment& segment) {
  return segment.live_bytes - segment.cached_bytes + summary_bytes(segment.slots);
}

bool is_on(const Segment& segment, PoolNodeId node) {
  return std::ranges::count(segment.holders, node) > 0;
}

}  // namespace

bool SourceChooser::is_needed() const {
  return segments_.bytes() > 0 &&
         (room_.is_tight() || room_.underused_node() || has_too_many_segments());
}

bool SourceChooser::is_useful() const { return segments_.bytes() > 0 && is_mostly_garbage(); }

// Merging starts at half of the limit, so that demotions seldom have to wait for it.
bool SourceChooser::has_too_many_segments() const {
  return segments_.count() > limits_.max_segments / 2;
}

uint64_t SourceChooser::target_batch_bytes() const {
  return std::max<uint64_t>(limits_.extent_bytes,
                            tuning::kCompactedSegmentBlocks * room_.block_bytes());
}

bool SourceChooser::is_mostly_garbage() const {
  return garbage_share(segments_.live_bytes(), segments_.bytes()) > tuning::kMaxPoolGarbageShare;
}

// The share of a segment that must be garbage for it to be compacted.
double SourceChooser::garbage_threshold() const {
  return std::clamp(
      tuning::kGarbageThresholdPerFreeShare * room_.slack(), tuning::kMinGarbageThreshold,
      is_mostly_garbage() ? tuning::kMaxPoolGarbageShare : tuning::kMaxGarbageThreshold);
}

// A scan empties single segments all the time, and refills use those gaps without copying anything.
// But only this host can refill them, and in a full pool another may be waiting for their room.
bool SourceChooser::may_keep_gaps() const {
  if (room_.slack() < tuning::kMinFreeShareToKeepGaps) return false;
  return garbage_share(segments_.live_bytes(), segments_.bytes()) < garbage_threshold();
}

Task<std::vector<Serial>> SourceChooser::choose(bool is_refilling) {
  if (has_too_many_segments()) {
    // Any two of these fit one segment, so each batch lowers the count.
    auto names = co_await choose_for([half = target_batch_bytes() / 2](const Segment& it) {
      return kept_bytes(it) <= half && it.slots <= kMaxSegmentSlots / 2;
    });
    if (names.size() > 1) co_return names;
  }
  // After a node's outage, the others may be full and it empty. Whatever is moved gets a copy
  // there.
  if (const auto underused = room_.underused_node()) {
    auto names = co_await choose_for([&](const Segment& it) { return !is_on(it, *underused); });
    if (!names.empty()) co_return names;
  }
  if (is_refilling && may_keep_gaps()) co_return {};
  co_return co_await choose_for(nullptr);
}

Task<std::vector<Serial>> SourceChooser::choose_for(std::function<bool(const Segment&)> must_move) {
  const double threshold = garbage_threshold();
  const bool tight = room_.is_tight();
  const uint64_t max_bytes = room_.for_compaction();
  Candidates emptiest =
      co_await find_emptiest([&](const Segment& segment) -> std::optional<double> {
        const uint64_t freed = freed_bytes(segment, tight);
        if (kept_bytes(segment) > std::min(freed, max_bytes)) return {};
        const double garbage = garbage_share(kept_bytes(segment), freed);
        if (must_move ? !must_move(segment) : garbage < threshold) return {};
        return garbage;
      });
  // The emptiest may be a tiny segment that fits with no other, and must not hold up the rest.
  for (; !emptiest.empty(); emptiest.erase(emptiest.begin())) {
    auto names = first_batch(emptiest, must_move != nullptr);
    if (!names.empty()) co_return names;
  }
  co_return {};
}

// Segments come and go while this yields, so it keeps names, and judges the best ones again.
Task<SourceChooser::Candidates> SourceChooser::find_emptiest(
    std::function<std::optional<double>(const Segment&)> garbage_of) {
  const auto judge = [&](const Segment* segment) {
    const std::optional<double> garbage = segment ? garbage_of(*segment) : std::nullopt;
    return garbage && can_be_emptied(*segment) ? garbage : std::nullopt;
  };
  const auto& by_name = segments_.by_name();
  std::multimap<double, Serial, std::greater<>> best;
  YieldBudget yield_budget(loop_);
  uint32_t seen = 0;
  for (auto at = by_name.begin(); at != by_name.end();) {
    const auto [name, handle] = *at++;
    if (const auto garbage = judge(&segments_.at(handle))) best.emplace(*garbage, name);
    if (best.size() > tuning::kMaxCompactionSources) best.erase(std::prev(best.end()));
    if (++seen % tuning::kSegmentSearchSlice != 0) continue;
    co_await yield_budget.step();
    at = by_name.upper_bound(name);
  }
  Candidates emptiest;
  for (const auto& [former, name] : best) {
    const Segment* segment = segments_.find(name);
    if (const auto garbage = judge(segment)) emptiest.emplace(*garbage, segment);
  }
  co_return emptiest;
}

Task<std::vector<Serial>> SourceChooser::choose_to_take_back(uint64_t max_bytes) {
  const Candidates emptiest =
      co_await find_emptiest([&](const Segment& segment) -> std::optional<double> {
        if (kept_bytes(segment) > max_bytes) return {};
        return garbage_share(kept_bytes(segment), segment.bytes);
      });
  std::vector<Serial> names;
  for (uint64_t kept = 0; const auto& [garbage, segment] : emptiest) {
    kept += kept_bytes(*segment);
    if (!names.empty() && kept > std::min(max_bytes, target_batch_bytes())) break;
    names.push_back(segment->name);
  }
  co_return names;
}

bool SourceChooser::can_be_emptied(const Segment& segment) const {
  const auto unreadable = unreadable_until_.find(segment.name);
  return segment.live_bytes > 0 && !segment.is_being_refilled && !damaged_.contains(segment.name) &&
         (unreadable == unreadable_until_.end() || unreadable->second <= loop_.now()) &&
         reader_.is_reachable(segment);
}

// The space that compacting the segment frees, for each copy. A compaction borrows from the nodes'
// reserves, and what it frees on a node that is leaving or down does not repay them. Once they were
// spent, nothing could make room again.
uint64_t SourceChooser::freed_bytes(const Segment& segment, bool tight) const {
  const uint64_t copies = tight ? std::min<size_t>(2, room_.writable_among(segment.holders)) : 2;
  return round_up(segment.bytes, room_.block_bytes()) * copies / 2;
}

// The batch that starts with the first candidate. It is empty unless it frees a block or
// rebalances, since a small segment would otherwise be moved again and again.
std::vector<Serial> SourceChooser::first_batch(const Candidates& emptiest, bool rebalances) const {
  const uint64_t block = room_.block_bytes();
  // With the margin, two segments that are just over half of the target can still be merged.
  const uint64_t max_bytes = std::min(target_batch_bytes() * 5 / 4, room_.for_compaction());
  const bool tight = room_.is_tight();
  std::vector<Serial> names;
  uint64_t kept = 0;
  uint64_t freed = 0;
  for (const auto& [garbage, segment] : emptiest) {
    if (!names.empty() && kept + kept_bytes(*segment) > max_bytes) continue;
    kept += kept_bytes(*segment);
    freed += freed_bytes(*segment, tight);
    names.push_back(segment->name);
  }
  if (!rebalances && round_up(kept, block) >= freed) names.clear();
  if (rebalances && !names.empty()) rare_path<"mover: segments are moved to even out the nodes">();
  return names;
}

void SourceChooser::note_unreadable(Serial name) {
  std::erase_if(unreadable_until_, [&](const auto& entry) { return entry.second <= loop_.now(); });
  unreadable_until_[name] = loop_.now() + tuning::kUnreachableSegmentRetryDelay;
}

}  // namespace tierswap
