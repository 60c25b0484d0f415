#include "host/placement/streams.h"

#include <algorithm>
#include <ranges>

namespace tierswap {
namespace {

// The streams that are tracked at once, and the unmatched misses that are kept to start new ones.
constexpr size_t kMaxStreams = 32;
constexpr size_t kMaxUnmatchedMisses = 24;
constexpr uint32_t kProvenLength = 4;  // A shorter stream may be chance.

// Window sizes in pages. The last applies where there are no accessed bits.
constexpr uint32_t kFirstDepth = 4;
constexpr uint32_t kMaxDepth = 256;
constexpr uint32_t kMaxUnwatchedDepth = 64;

// In strides: how far a stream may jump over resident pages, how many absent ones it may skip, and
// how far behind its head an unused page may fall before it counts as wasted.
constexpr int kMaxLeap = 32;
constexpr int kMaxSkipped = 1;
constexpr int kMaxLag = 8;
constexpr uint32_t kMaxMissesBetween = 64;

// The longer a stream has been idle, or has gone without a miss, the less often its accessed
// bits are polled.
constexpr int kCalmTimePerPollInterval = 32;
constexpr Duration kMinPollInterval = 1ms;
constexpr Duration kMaxPollInterval = 250ms;
constexpr Duration kMaxIdleTime = 30s;

}  // namespace

Streams::Streams(uint32_t pages, ResidentSet* resident)
    : pages_(pages),
      resident_(resident),
      use_signal_(resident == nullptr    ? UseSignal::as_a_miss
                  : resident->sees_use() ? UseSignal::by_accessed_bit
                                         : UseSignal::never),
      max_depth_(
          std::clamp(pages / 64, kFirstDepth,
                     use_signal_ == UseSignal::by_accessed_bit ? kMaxDepth : kMaxUnwatchedDepth)) {}

bool Streams::on_miss(PageNo page, Time now, std::vector<PageNo>& wanted) {
  ++misses_;
  const auto known = std::ranges::find_if(streams_, [&](auto& s) { return continues(s, page); });
  Stream* stream = known != streams_.end() ? &*known : start_stream(page);
  if (stream == nullptr) return false;

  const bool had_window = stream->frontier != stream->head;
  stream->last_miss = misses_;
  stream->last_pressure = now;
  std::erase(stream->ahead, page);
  grow(*stream, page, now);
  advance(*stream, now, [&](PageNo fetched) {
    if (use_signal_ == UseSignal::never) return stream->steps(fetched, page) > 0;
    return use_signal_ == UseSignal::by_accessed_bit &&
           resident_->presence(fetched) == Presence::used;
  });
  if (had_window) stream->depth = std::min({2 * stream->depth, 2 * stream->length, max_depth_});
  refill(*stream, now, wanted);
  return !stream->ahead.empty();
}

void Streams::on_tick(Time now, std::vector<PageNo>& wanted) {
  for (Stream& stream : streams_) {
    if (stream.next_poll > now) continue;
    const uint32_t used = advance(stream, now, [&](PageNo fetched) {
      return resident_->presence(fetched) == Presence::used;
    });
    if (4 * used > stream.depth) {
      stream.depth = std::min(2 * stream.depth, max_depth_);
      stream.last_pressure += (now - stream.last_pressure) / 2;
    }
    refill(stream, now, wanted);
  }
}

Time Streams::next_tick() const {
  Time next = kNever;
  for (const Stream& stream : streams_) next = std::min(next, stream.next_poll);
  return next;
}

bool Streams::is_absent(int64_t page) const {
  return resident_ == nullptr || resident_->presence(page) == Presence::absent;
}

// Whether a run that left `from` could miss next at `to`. Pages that the guest has make no misses.
bool Streams::adjoins(int64_t from, int64_t to, int64_t stride) const {
  if (std::abs(to - from) > kMaxLeap * std::abs(stride)) return false;
  if ((to - from) % stride != 0 || (to - from) / stride <= 0) return false;
  int skipped = 0;
  for (int64_t page = from + stride; page != to; page += stride) {
    if (is_absent(page) && ++skipped > kMaxSkipped) return false;
  }
  return true;
}

bool Streams::continues(const Stream& stream, PageNo page) const {
  const bool within = page != stream.head && page >= std::min(stream.head, stream.frontier) &&
                      page <= std::max(stream.head, stream.frontier);
  if (use_signal_ == UseSignal::never) {
    // Without accessed bits, a miss is taken to mean that the whole window before it was used. So a
    // miss that lands there by chance must not count.
    if (misses_ - stream.last_miss > kMaxMissesBetween) return false;
    if (within) return std::ranges::count(stream.ahead, page) > 0;
  }
  return within ? (page - stream.head) % stream.stride == 0
                : adjoins(stream.frontier, page, stream.stride);
}

// Two neighbouring misses start a sequential stream, and three evenly spaced ones a strided one.
Streams::Stream* Streams::start_stream(PageNo page) {
  std::erase(unmatched_, page);
  for (const int64_t earlier : unmatched_ | std::views::reverse) {
    const int64_t direction = page > earlier ? 1 : -1;
    if (adjoins(earlier, page, direction)) return &add_stream(earlier, direction);
    if (std::erase(unmatched_, 2 * earlier - page) > 0) return &add_stream(earlier, page - earlier);
  }
  if (unmatched_.size() == kMaxUnmatchedMisses) unmatched_.erase(unmatched_.begin());
  unmatched_.push_back(page);
  return nullptr;
}

// Chance pairs of misses are many, so they may take only a part of the table from real streams.
Streams::Stream& Streams::add_stream(PageNo head, int64_t stride) {
  std::erase(unmatched_, head);
  const Stream fresh{.stride = stride, .head = head, .frontier = head, .depth = kFirstDepth};
  if (streams_.size() < kMaxStreams) return streams_.emplace_back(fresh);
  const auto unproven = [](const Stream& stream) { return stream.length < kProvenLength; };
  const bool crowded = std::ranges::count_if(streams_, unproven) >= std::ssize(streams_) / 4;
  Stream& stalest = *std::ranges::min_element(streams_, {}, [&](const Stream& stream) {
    return std::pair(unproven(stream) != crowded, stream.last_advance);
  });
  return stalest = fresh;
}

// Takes the pages that were used, and those left behind, out of the window. Returns how many
// were used.
uint32_t Streams::advance(Stream& stream, Time now, auto is_used) {
  const uint32_t used = std::erase_if(stream.ahead, [&](PageNo page) {
    if (!is_used(page)) return false;
    grow(stream, page, now);
    return true;
  });
  const uint32_t wasted = std::erase_if(
      stream.ahead, [&](PageNo page) { return stream.steps(page, stream.head) > kMaxLag; });
  stream.depth -= std::min(wasted, stream.depth - kFirstDepth / 2);
  return used;
}

void Streams::grow(Stream& stream, PageNo used, Time now) {
  lengths_.count(++stream.length);
  if (stream.steps(stream.head, used) > 0) stream.head = used;
  if (stream.steps(stream.frontier, used) > 0) stream.frontier = used;
  stream.last_advance = now;
}

void Streams::refill(Stream& stream, Time now, std::vector<PageNo>& wanted) {
  const uint32_t depth = lengths_.likely_rest(stream.length, stream.depth);
  // Refill a quarter of the window at a time, as runs are cheaper to install.
  const bool due = stream.ahead.size() <= depth - depth / 4;
  for (int leapt = 0; due && stream.ahead.size() < depth && leapt < kMaxLeap; ++leapt) {
    const int64_t page = stream.frontier + stream.stride;
    if (page < 0 || page >= pages_) break;
    stream.frontier = page;
    if (!is_absent(page)) continue;
    leapt = 0;
    stream.ahead.push_back(page);
    wanted.push_back(page);
  }
  const Duration still = now - stream.last_advance;
  const bool watch =
      use_signal_ == UseSignal::by_accessed_bit && !stream.ahead.empty() && still < kMaxIdleTime;
  const Duration rest =
      std::max(still / 2, (now - stream.last_pressure) / kCalmTimePerPollInterval);
  stream.next_poll = watch ? now + std::clamp(rest, kMinPollInterval, kMaxPollInterval) : kNever;
}

}  // namespace tierswap
