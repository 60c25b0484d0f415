#include "pool/store/read_queue.h"

namespace tierswap {

void SegmentReadQueue::read(Read wanted, Promise<Result<Bytes>> done) {
  const uint64_t offset = wanted.runs.empty() ? 0 : wanted.runs.front().offset;
  for (auto [at, end] = by_offset_.equal_range(offset); at != end; ++at) {
    if (at->second->read == wanted) return at->second->waiters.push_back(std::move(done));
  }
  if (open_.empty()) turn_began_ = loop_.now();
  const auto open = open_.insert(open_.end(), {std::move(wanted), loop_.now(), {std::move(done)}});
  oldest_began_ = open_.front().began;
  scope_.spawn(serve(by_offset_.emplace(offset, open)));
}

Task<> SegmentReadQueue::serve(ByOffset::iterator entry) {
  const auto open = entry->second;
  Result<Bytes> data = co_await device_(open->read);
  if (open == open_.begin()) last_ended_turn_began_ = turn_began_.exchange(loop_.now());
  if (main_ && open->began <= main_->oldest_began_.load()) main_->turn_began_ = loop_.now();
  const auto waiters = std::move(open->waiters);
  by_offset_.erase(entry);
  open_.erase(open);
  oldest_began_ = open_.empty() ? Time::min() : open_.front().began;
  for (const auto& waiter : std::span(waiters).first(waiters.size() - 1)) waiter.set(data);
  waiters.back().set(std::move(data));
}

}  // namespace tierswap
