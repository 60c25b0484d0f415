#include "pool/store/read_queue.h"

#include "pool/store/tuning.h"

namespace tierswap {

void SegmentReadQueue::read(Read wanted, Promise<Result<Bytes>> done) {
  const Time now = loop_.now();
  const uint64_t offset = wanted.runs.empty() ? 0 : wanted.runs.front().offset;
  for (auto [at, end] = by_offset_.equal_range(offset); at != end; ++at) {
    if (at->second->read == wanted) {
      at->second->last_wanted = now;
      return at->second->waiters.push_back(std::move(done));
    }
  }
  if (open_.empty()) turn_began_ = now;
  const auto open = open_.insert(open_.end(), {std::move(wanted), now, now, {std::move(done)}});
  oldest_began_ = open_.front().began;
  waiting_.push_back(by_offset_.emplace(offset, open));
  begin_waiting_reads();
}

void SegmentReadQueue::begin_waiting_reads() {
  while (!waiting_.empty() &&
         (!main_ || open_.size() - waiting_.size() < tuning::kDeviceReadsOfAConnectionThread)) {
    const ByOffset::iterator entry = waiting_.front();
    waiting_.pop_front();
    if (!main_ || loop_.now() < entry->second->last_wanted + tuning::kQueuedReadLifetime) {
      entry->second->began = loop_.now();
      scope_.spawn(serve(entry));
      continue;
    }
    for (const auto& waiter : close(entry))
      loop_.post([waiter] { waiter.set(fail(Code::unreachable, "the disk is far behind")); });
  }
}

Task<> SegmentReadQueue::serve(ByOffset::iterator entry) {
  const auto open = entry->second;
  Result<Bytes> data = co_await device_(open->read);
  if (open == open_.begin()) last_ended_turn_began_ = turn_began_.exchange(loop_.now());
  if (main_ && open->began <= main_->oldest_began_.load()) main_->turn_began_ = loop_.now();
  const auto waiters = close(entry);
  if (!waiting_.empty()) scope_.spawn(begin_soon());
  for (const auto& waiter : std::span(waiters).first(waiters.size() - 1)) waiter.set(data);
  waiters.back().set(std::move(data));
}

// Reads that end at once would otherwise nest.
Task<> SegmentReadQueue::begin_soon() {
  co_await loop_.yield();
  begin_waiting_reads();
}

std::vector<Promise<Result<Bytes>>> SegmentReadQueue::close(ByOffset::iterator entry) {
  auto waiters = std::move(entry->second->waiters);
  open_.erase(entry->second);
  by_offset_.erase(entry);
  oldest_began_ = open_.empty() ? Time::min() : open_.front().began;
  return waiters;
}

}  // namespace tierswap
