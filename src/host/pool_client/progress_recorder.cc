#include "host/pool_client/progress_recorder.h"

#include "format/serial.h"
#include "host/pool_client/tuning.h"

namespace tierswap {

ProgressRecorder::ProgressRecorder(Loop& loop, PoolLinks& links, Disk disk)
    : loop_(loop), links_(links), disk_(std::move(disk)), recorded_(loop) {
  scope_.spawn(tick_loop());
  scope_.spawn(reconnect_loop());
}

Task<> ProgressRecorder::fence_majority() {
  Retry retry(loop_, {.delay = tuning::kProgressCheckInterval});
  while (!co_await links_.refresh()) co_await retry.wait();
  const CommitCounter counter = request_recording();
  while (!majority_has(counter, true)) co_await recorded_.wait_for(tuning::kProgressCheckInterval);
}

Task<bool> ProgressRecorder::record(Time deadline) {
  const CommitCounter counter = request_recording();
  while (!majority_has(counter, false) && disk_.counter_in_registry() < counter) {
    if (loop_.now() >= deadline) co_return false;
    co_await recorded_.wait(std::min(deadline, loop_.now() + tuning::kProgressCheckInterval));
  }
  co_return true;
}

CommitCounter ProgressRecorder::request_recording() {
  wanted_ = disk_.counter();
  for (const Link& link : links_.all()) scope_.spawn(send(link));
  return wanted_;
}

bool ProgressRecorder::majority_has(CommitCounter counter, bool only_caught_up) {
  const size_t count = std::ranges::count_if(links_.all(), [&](const Link& link) {
    const Node& node = nodes_[link->id()];
    return node.recorded >= counter && (node.is_caught_up || !only_caught_up);
  });
  return links_.all().empty() || 2 * count > links_.all().size();
}

Task<> ProgressRecorder::tick_loop() {
  for (;; co_await loop_.sleep(tuning::kProgressRecordInterval)) request_recording();
}

Task<> ProgressRecorder::reconnect_loop() {
  for (;;) {
    co_await links_.changed().wait();
    for (const Link& link : links_.all()) {
      if (nodes_[link->id()].connection != link->reads.connections()) scope_.spawn(send(link));
    }
  }
}

// One request to a node at a time, so a slow node gets fewer of them.
Task<> ProgressRecorder::send(Link link) {
  Node& node = nodes_[link->id()];
  if (std::exchange(node.is_sending, true)) co_return;
  const auto is_behind = [&] {
    return node.recorded < wanted_ || !node.is_caught_up ||
           node.connection != link->reads.connections();
  };
  while (link->reads.responsive() && is_behind()) {
    const CommitCounter counter = disk_.counter();
    const uint64_t connection = link->reads.connections();
    pb::Request request;
    *request.mutable_record_progress() = encode(counter);
    const pb::Reply reply =
        co_await links_.call(link, &PoolLink::reads, request, tuning::kProgressRecordTimeout);
    if (!reply.has_progress()) break;
    if (const CommitCounter known = decode(reply.progress().counter()); known > disk_.counter()) {
      disk_.on_outrun(known);
      break;
    }
    // The answer must count towards a majority of the present members, even if etcd is down.
    co_await links_.learn_members(reply.progress());
    node = {counter, connection, !reply.progress().catching_up(), true};
    recorded_.notify();
    if (!node.is_caught_up && node.recorded >= wanted_) break;  // The next tick asks again.
  }
  node.is_sending = false;
}

}  // namespace tierswap
