#include "host/mover/sources.h"

#include "base/rare_path.h"
#include "format/segment.h"
#include "host/index/footprint.h"

namespace tierswap {
namespace {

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

bool SourceChooser::is_worthwhile() const {
  const SegmentTable& segments = tiers_.index.segments();
  if (segments.bytes() == 0 || !tiers_.pool.catalog.is_reachable()) return false;
  return room_.is_tight() || is_mostly_garbage() || has_too_many_segments();
}

// Merging starts at half of the limit, so that demotions seldom have to wait for it.
bool SourceChooser::has_too_many_segments() const {
  return tiers_.index.segments().count() > most_segments(tiers_.local.nvm_bytes()) / 2;
}

uint64_t SourceChooser::usual_haul_bytes() const {
  return std::max<uint64_t>(tiers_.local.extent_bytes(), kBlocksInSegment * room_.block_bytes());
}

bool SourceChooser::is_mostly_garbage() const {
  const SegmentTable& segments = tiers_.index.segments();
  return garbage_share(segments.live_bytes(), segments.bytes()) > kEasyGarbage;
}

// A segment that is losing pages often empties by itself, so it is left for as long as there is
// room: the bar comes down with the pool's slack.
double SourceChooser::least_garbage() const {
  return std::clamp(kGarbageForSlack * room_.slack(), kTightGarbage,
                    is_mostly_garbage() ? kEasyGarbage : kMostGarbage);
}

std::vector<Serial> SourceChooser::choose() {
  if (has_too_many_segments()) {
    // Any two of these fit one segment, so each haul lowers the count.
    auto names = choose_for([half = usual_haul_bytes() / 2](const Segment& it) {
      return kept_bytes(it) <= half && it.slots <= kMaxSegmentSlots / 2;
    });
    if (names.size() > 1) return names;
  }
  // After a node's outage, the others may be full and it empty. Whatever is moved gets a copy
  // there.
  if (const auto underused = room_.underused_node(); underused && room_.is_tight()) {
    auto names = choose_for([&](const Segment& it) { return !is_on(it, *underused); });
    if (!names.empty()) return names;
  }
  return choose_for(nullptr);
}

std::vector<Serial> SourceChooser::choose_for(
    const std::function<bool(const Segment&)>& is_misplaced) {
  SegmentTable& segments = tiers_.index.segments();
  std::erase_if(unreadable_until_,
                [&](const auto& entry) { return entry.second <= tiers_.loop.now(); });
  const double least = least_garbage();
  const bool tight = room_.is_tight();
  const uint64_t most = room_.for_compaction();
  Candidates emptiest;
  for (const auto& [name, handle] : segments.by_name()) {
    const Segment& segment = segments.at(handle);
    const uint64_t freed = freed_bytes(segment, tight);
    if (kept_bytes(segment) > std::min(freed, most)) continue;
    const double garbage = garbage_share(kept_bytes(segment), freed);
    const bool pays = is_misplaced ? is_misplaced(segment) : garbage >= least;
    if (segment.live_bytes == 0 || !pays) continue;
    if (unreadable_until_.contains(name) || damaged_.contains(name)) continue;
    if (!tiers_.pool.reader.is_reachable(segment)) continue;
    emptiest.emplace(garbage, &segment);
    if (emptiest.size() > kMostSources) emptiest.erase(std::prev(emptiest.end()));
  }
  // The emptiest may be a crumb that fits with no other, and must not hold up the rest.
  for (; !emptiest.empty(); emptiest.erase(emptiest.begin())) {
    auto names = first_haul(emptiest, is_misplaced != nullptr);
    if (!names.empty()) return names;
  }
  return {};
}

// For each copy. A compaction borrows from the nodes' reserves, and what it frees on a node that is
// leaving or down does not repay them. Once they were spent, nothing could make room again.
uint64_t SourceChooser::freed_bytes(const Segment& segment, bool tight) const {
  const uint64_t copies = tight ? std::min<size_t>(2, room_.writable_among(segment.holders)) : 2;
  return round_up(segment.bytes, room_.block_bytes()) * copies / 2;
}

// Empty unless it frees a block or evens out the nodes, or a small segment would be moved for ever.
std::vector<Serial> SourceChooser::first_haul(const Candidates& emptiest, bool evens_out) const {
  const uint64_t block = room_.block_bytes();
  const uint64_t most = std::min(usual_haul_bytes(), room_.for_compaction());
  const bool tight = room_.is_tight();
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

void SourceChooser::note_unreadable(Serial name) {
  unreadable_until_[name] = tiers_.loop.now() + kUnreadablePause;
}

}  // namespace tierswap
