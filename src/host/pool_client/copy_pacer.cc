#include "host/pool_client/copy_pacer.h"

#include "host/pool_client/tuning.h"
#include "io/gather.h"

namespace tierswap {

Task<pb::Reply> CopyPacer::send(Peer& urgent, Task<pb::Reply> put, Duration timeout) {
  while (!has_room()) co_await arrived_.wait(*on_link_.begin() + tuning::kMaxCopyTurn);
  std::vector<Task<pb::Reply>> calls;
  calls.push_back(std::move(put));
  calls.push_back(time_ping(urgent, timeout));
  std::vector<pb::Reply> replies = co_await gather(std::move(calls));
  co_return std::move(replies[0]);
}

bool CopyPacer::has_room() {
  on_link_.erase(on_link_.begin(), on_link_.upper_bound(loop_.now() - tuning::kMaxCopyTurn));
  return on_link_.empty() || time_per_copy_ * (std::ssize(on_link_) + 1) <= tuning::kMaxCopyQueue;
}

// On the copy's own connection, a ping would wait for its encryption and decryption too, and so
// allow one copy at a time on any link.
Task<pb::Reply> CopyPacer::time_ping(Peer& urgent, Duration timeout) {
  const Time start = *on_link_.insert(loop_.now());
  const int64_t copies = std::ssize(on_link_);
  pb::Request ping;
  ping.mutable_ping();
  pb::Reply reply = co_await urgent.call_patiently(std::move(ping), timeout);
  if (outcome(reply)) time_per_copy_ = (loop_.now() - start) / copies;
  if (const auto own = on_link_.find(start); own != on_link_.end()) on_link_.erase(own);
  arrived_.notify();
  co_return reply;
}

}  // namespace tierswap
