// Bounds the reads that a host has open at one node, on one connection. The others wait here. A
// connection takes only so many calls, and the ledger's records, permits and grants must never find
// it full. It belongs to the shard's loop.
#pragma once

#include <memory>

#include "host/pool_client/tuning.h"
#include "host/pool_client/waiting_line.h"

namespace tierswap {

class ReadPlaces {
 public:
  // The place is free again once the last copy of this is gone. None may outlive the ReadPlaces.
  using Place = std::shared_ptr<const Deferred<Callback>>;

  explicit ReadPlaces(Loop& loop) : line_(loop) {}

  Task<Place> take() {
    co_await line_.pass(
        [this] { return taken_ < tuning::kMaxOpenReadsPerNode ? Time::min() : kNever; });
    ++taken_;
    co_return std::make_shared<Deferred<Callback>>([this] {
      --taken_;
      line_.check();
    });
  }
  size_t waiting() const { return line_.size(); }

 private:
  WaitingLine line_;
  size_t taken_ = 0;
};

}  // namespace tierswap
