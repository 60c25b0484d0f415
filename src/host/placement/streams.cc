#include "host/placement/streams.h"

#include <algorithm>
#include <ranges>

namespace tierswap {
namespace {

// The streams that are tracked at once, and the unmatched misses that are kept to start new ones.
constexpr size_t kMaxStreams = 32;
constexpr size_t kMaxUnmatchedMisses = 24;
constexpr uint32_t kProvenLength = 4;  // A shorter stream may be chance.

// In pages. A smaller window has no marker, which would be too large a part of it.
constexpr uint32_t kMinMarkedWindow = 16;
constexpr uint32_t kMaxWindow = 256;

// In strides: how far a stream may jump over resident pages, and how many absent ones it may skip.
constexpr int kMaxLeap = 32;
constexpr int kMaxSkipped = 1;
// A miss is taken to mean that the window before it was used. So a stream is forgotten after this
// many other misses, one of which could otherwise land at its end by chance.
constexpr uint32_t kMaxMissesBetween = 256;

}  // namespace

Streams::Streams(uint32_t pages, IsAbsent is_absent)
    : pages_(pages),
      is_absent_(std::move(is_absent)),
      max_window_(std::clamp(pages / 64, 4U, kMaxWindow)) {}

uint32_t Streams::on_miss(PageNo page, float price, std::vector<PageNo>& wanted) {
  ++misses_;
  const auto known = std::ranges::find_if(streams_, [&](auto& s) { return continues(s, page); });
  Stream* stream = known != streams_.end() ? &*known : start_stream(page);
  if (stream == nullptr) return 0;
  const uint32_t used = advance(*stream, page);
  if (!stream->marker) refill(*stream, price, wanted);
  return used;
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
  if (misses_ - stream.last_miss > kMaxMissesBetween) return false;
  if (page < std::min(stream.head, stream.frontier) ||
      page > std::max(stream.head, stream.frontier)) {
    return adjoins(stream.frontier, page, stream.stride);
  }
  return std::ranges::count(stream.ahead, page) > 0;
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
  const Stream fresh{.stride = stride, .head = head, .frontier = head};
  if (streams_.size() < kMaxStreams) return streams_.emplace_back(fresh);
  const auto unproven = [](const Stream& stream) { return stream.length < kProvenLength; };
  const bool crowded = std::ranges::count_if(streams_, unproven) >= std::ssize(streams_) / 4;
  Stream& stalest = *std::ranges::min_element(streams_, {}, [&](const Stream& stream) {
    return std::pair(unproven(stream) != crowded, stream.last_miss);
  });
  return stalest = fresh;
}

// Moves the head to the page that was missed. Returns how many fetched pages it has passed.
uint32_t Streams::advance(Stream& stream, PageNo page) {
  const bool was_ahead = std::ranges::count(stream.ahead, page) > 0;
  uint32_t used =
      std::erase_if(stream.ahead, [&](PageNo fetched) { return stream.steps(fetched, page) >= 0; });
  for (uint32_t step = was_ahead ? 1 : 0; step <= used; ++step) lengths_.count(++stream.length);
  if (stream.marker && stream.steps(*stream.marker, page) >= 0) {
    stream.marker.reset();
    if (is_absent_) --used;
  }
  stream.head = page;
  if (stream.steps(stream.frontier, page) > 0) stream.frontier = page;
  stream.last_miss = misses_;
  return used;
}

void Streams::refill(Stream& stream, float price, std::vector<PageNo>& wanted) {
  const size_t first = stream.ahead.size();
  const size_t likely = lengths_.likely_rest(stream.length, price);
  const size_t window = std::min<size_t>(likely - std::min(likely, first), max_window_);
  if (first > 0 && window < kMinMarkedWindow) return;
  for (int leapt = 0; stream.ahead.size() < first + window && leapt < kMaxLeap; ++leapt) {
    const int64_t page = stream.frontier + stream.stride;
    if (page < 0 || page >= pages_) break;
    stream.frontier = page;
    if (!is_absent(page)) continue;
    leapt = 0;
    stream.ahead.push_back(page);
  }
  const size_t added = stream.ahead.size() - first;
  if (added >= kMinMarkedWindow) stream.marker = stream.ahead[std::max(first, added / 2)];
  // A swap disk's marker is fetched too, since reading it is a miss all the same.
  for (const PageNo page : stream.ahead | std::views::drop(first)) {
    if (page != stream.marker || !is_absent_) wanted.push_back(page);
  }
}

}  // namespace tierswap
