#include "host/mover/source_chooser.h"
#include "base/knob.h"

#include "base/rare_path.h"
#include "format/segment.h"
#include "host/mover/tuning.h"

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

std::vector<Serial> SourceChooser::choose() {
  if (has_too_many_segments()) {
    // Any two of these fit one segment, so each batch lowers the count.
    auto names = choose_for([half = target_batch_bytes() / 2](const Segment& it) {
      return kept_bytes(it) <= half && it.slots <= kMaxSegmentSlots / 2;
    });
    if (names.size() > 1) return names;
  }
  // After a node's outage, the others may be full and it empty. Whatever is moved gets a copy
  // there.
  if (const auto underused = room_.underused_node()) {
    auto names = choose_for([&](const Segment& it) { return !is_on(it, *underused); });
    if (!names.empty()) {kcount("cmp_under",1);return names;}
  }
  if (garbage_share(segments_.live_bytes(), segments_.bytes()) < KNOB("CMPF",0) * room_.slack() && !is_mostly_garbage()) return {};
  auto r = choose_for(nullptr);
  if (!r.empty()) {kcount("cmp",1);kcount("cmp_slack%",100*room_.slack());kcount("cmp_garb%",100*garbage_share(segments_.live_bytes(), segments_.bytes()));kcount("cmp_cached%",100.*segments_.cached_bytes()/segments_.bytes());}
  return r;
}

std::vector<Serial> SourceChooser::choose_for(
    const std::function<bool(const Segment&)>& must_move) {
  const double threshold = garbage_threshold();
  const bool tight = room_.is_tight();
  const uint64_t max_bytes = room_.for_compaction();
  Candidates emptiest;
  for (const auto& [name, handle] : segments_.by_name()) {
    const Segment& segment = segments_.at(handle);
    const uint64_t freed = freed_bytes(segment, tight);
    if (kept_bytes(segment) > std::min(freed, max_bytes)) continue;
    const double garbage = garbage_share(kept_bytes(segment), freed);
    const bool qualifies = must_move ? must_move(segment) : garbage >= threshold;
    if (!qualifies || !can_be_emptied(segment)) continue;
    emptiest.emplace(garbage, &segment);
    if (emptiest.size() > tuning::kMaxCompactionSources) emptiest.erase(std::prev(emptiest.end()));
  }
  // The emptiest may be a tiny segment that fits with no other, and must not hold up the rest.
  for (; !emptiest.empty(); emptiest.erase(emptiest.begin())) {
    auto names = first_batch(emptiest, must_move != nullptr);
    if (!names.empty()) return names;
  }
  return {};
}

std::vector<Serial> SourceChooser::choose_to_take_back(uint64_t max_bytes) {
  Candidates emptiest;
  for (const auto& [name, handle] : segments_.by_name()) {
    const Segment& segment = segments_.at(handle);
    if (kept_bytes(segment) > max_bytes || !can_be_emptied(segment)) continue;
    emptiest.emplace(garbage_share(kept_bytes(segment), segment.bytes), &segment);
    if (emptiest.size() > tuning::kMaxCompactionSources) emptiest.erase(std::prev(emptiest.end()));
  }
  std::vector<Serial> names;
  for (uint64_t kept = 0; const auto& [garbage, segment] : emptiest) {
    kept += kept_bytes(*segment);
    if (!names.empty() && kept > std::min(max_bytes, target_batch_bytes())) break;
    names.push_back(segment->name);
  }
  return names;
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
