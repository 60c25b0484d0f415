#include "rpc/direct_peer.h"

#include <algorithm>

#include "base/rare_path.h"
#include "rpc/tuning.h"

namespace tierswap {

// Holds a connection, and gives it back when it is destroyed.
class DirectPeer::Call {
 public:
  // The caller holds the lock.
  Call(std::shared_ptr<Shared> shared, Time deadline)
      : shared_(std::move(shared)),
        line_(std::move(shared_->free.back())),
        resets_(shared_->resets),
        id_(++shared_->last_id),
        deadline_(deadline) {
    shared_->free.pop_back();
    ++shared_->in_use;
  }

  ~Call() {
    const std::scoped_lock lock(shared_->mutex);
    --shared_->in_use;
    if (!line_.connection->is_open() || resets_ != shared_->resets) return;
    line_.late_replies += was_answered_ ? 0 : 1;
    if (line_.late_replies <= tuning::kMaxLateDirectReplies)
      shared_->free.push_back(std::move(line_));
    uint32_t& skipped = shared_->skipped_last_time;
    skipped = was_answered_ ? 0 : std::min(2 * skipped + 1, tuning::kMaxDirectCallsSkipped);
    shared_->calls_to_skip = skipped / 2;
  }

  void send(pb::Request request) {
    request.set_id(id_);
    line_.connection->send(request.SerializeAsString());
  }

  // The replies to earlier calls that gave up on this connection are passed over. On a real
  // connection each of those nests another call, so no more are taken than are due.
  static void wait(std::unique_ptr<Call> call, OnReply then) {
    BlockingConnection& connection = *call->line_.connection;
    const Time deadline = call->deadline_;
    connection.receive(deadline, [call = std::move(call),
                                  then = std::move(then)](std::optional<Bytes> message) mutable {
      pb::Reply reply;
      const bool is_reply = message && reply.ParseFromString(*message);
      const bool is_answer = is_reply && reply.id() == call->id_;
      if (is_reply && !is_answer && call->line_.late_replies > 0) {
        --call->line_.late_replies;
        rare_path<"rpc: a direct call gets an earlier one's reply">();
        return wait(std::move(call), std::move(then));
      }
      call->was_answered_ = is_answer;
      call.reset();
      then(is_answer ? std::optional(std::move(reply)) : std::nullopt);
    });
  }

 private:
  const std::shared_ptr<Shared> shared_;
  Line line_;
  const uint64_t resets_;
  const uint64_t id_;
  const Time deadline_;
  bool was_answered_ = false;
};

DirectPeer::Wait DirectPeer::start(pb::Request request) {
  std::unique_lock lock(shared_->mutex);
  if (shared_->calls_to_skip > 0) {
    --shared_->calls_to_skip;
    return nullptr;
  }
  if (shared_->free.empty()) {
    shared_->is_short = shared_->in_use < tuning::kMaxDirectConnections;
    return nullptr;
  }
  auto call = std::make_unique<Call>(shared_, loop_.now() + tuning::kDirectCallTimeout);
  lock.unlock();
  call->send(std::move(request));
  return [call = std::move(call)](OnReply then) mutable {
    Call::wait(std::move(call), std::move(then));
  };
}

void DirectPeer::grow() {
  std::unique_lock lock(shared_->mutex);
  if (!shared_->is_short || connecting_.size() > 0) return;
  lock.unlock();
  connecting_.spawn(connect());
}

// Only the loop changes `resets`, so it may read that without the lock.
Task<> DirectPeer::connect() {
  const uint64_t resets = shared_->resets;
  auto connected = co_await network_.connect_blocking(address_);
  if (!connected || (*connected)->peer() != name_) {
    co_await loop_.sleep(tuning::kReconnectRetry.max_delay);
  } else if (resets == shared_->resets) {
    const std::scoped_lock lock(shared_->mutex);
    shared_->free.push_back({std::move(*connected)});
    shared_->is_short = false;
  }
}

void DirectPeer::reset() {
  const std::scoped_lock lock(shared_->mutex);
  shared_->free.clear();
  ++shared_->resets;
}

}  // namespace tierswap
