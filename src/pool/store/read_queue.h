// The reads of segments that one loop has given the device. Only that loop may use it, but the
// queues of other loops tell the main one of their progress.
//
// A read cannot be cancelled, and its caller may give up and ask again. That request joins the read
// which is still queued, or a slow device would soon work only for callers that have gone. A read's
// *turn* comes when all earlier ones have ended. The wait until then says nothing about the device.
//
// The queues of other loops serve only hosts, which may cancel thousands of reads. So they give the
// device a few at a time, and fail one as `unreachable` if its callers have gone before its turn.
#pragma once

#include <atomic>
#include <deque>
#include <list>
#include <map>

#include "io/nvm.h"
#include "pool/store/stored_segment.h"

namespace tierswap {

class SegmentReadQueue {
 public:
  struct Read {
    SegmentKey segment;
    Serial generation;
    std::vector<ByteRange> runs;
    Nvm::Cache cache{};

    bool operator==(const Read&) const = default;
  };
  using Device = std::function<Task<Result<Bytes>>(const Read&)>;

  SegmentReadQueue(Loop& loop, Device device, const SegmentReadQueue* main = nullptr)
      : loop_(loop), device_(std::move(device)), main_(main) {}

  void read(Read wanted, Promise<Result<Bytes>> done);
  // When the turn of the oldest read came, or kNever if there is none.
  Time turn_began() const { return open_.empty() ? kNever : turn_began_.load(); }
  Time last_ended_turn_began() const { return last_ended_turn_began_; }

 private:
  struct Open {
    Read read;
    Time last_wanted;
    Time began;
    std::vector<Promise<Result<Bytes>>> waiters;
  };
  using ByOffset = std::multimap<uint64_t, std::list<Open>::iterator>;

  void begin_waiting_reads();
  Task<> begin_soon();
  Task<> serve(ByOffset::iterator entry);
  std::vector<Promise<Result<Bytes>>> close(ByOffset::iterator entry);

  Loop& loop_;
  const Device device_;
  const SegmentReadQueue* const main_;
  std::list<Open> open_;  // Oldest first.
  ByOffset by_offset_;
  std::deque<ByOffset::iterator> waiting_;  // The last of those, which the device has yet to get.
  std::atomic<Time> oldest_began_ = Time::min();
  mutable std::atomic<Time> turn_began_;
  Time last_ended_turn_began_ = Time::min();
  Scope scope_;
};

}  // namespace tierswap
