#include "pool/recovery/third_record.h"

#include "base/rare_path.h"
#include "format/serial.h"
#include "pool/recovery/tuning.h"

namespace tierswap {

Future<bool> ThirdRecord::durable(PoolNodeId partner) {
  const Promise<bool> done;
  scope_.spawn(record_commit(journal_.durable(), partner, done));
  return done.future();
}

// Half of the members confirm a disk, and the partner may be one of them, wrongly. So of N members,
// floor(N/2) others must know better.
uint32_t ThirdRecord::third_nodes_needed() const {
  return std::max<uint32_t>(1, (peers_.all().size() + 1) / 2);
}

void ThirdRecord::copy_to(pb::DiskRecord& record) const {
  if (last_commit_.has_counter()) *record.mutable_catalog_commit() = last_commit_;
}

Task<> ThirdRecord::record_commit(Future<> committed, PoolNodeId partner, Promise<bool> done) {
  co_await committed;
  const CommitCounter counter = journal_.counter();
  *last_commit_.mutable_counter() = encode(counter);
  last_commit_.set_nonce(state_.reboot_gaps().nonce());
  for (;; co_await answered_.wait_for(late_after())) {
    const size_t needed = third_nodes_needed();
    const Tally tally = ask_third_nodes(counter, partner);
    if (tally.recorded >= needed || disk_check_.recorded() >= counter) co_return done.set(true);
    if (tally.recorded + tally.awaited_soon >= needed) continue;
    disk_check_.publish_soon(counter);
    if (tally.recorded + tally.awaited < needed &&
        (disk_check_.owes_roll_call() ||
         disk_check_.unanswered_since() < loop_.now() - tuning::kThirdRecordRegistryTimeout)) {
      rare_path<"third record: neither etcd nor enough third nodes are in reach">();
      co_return done.set(false);
    }
  }
}

// One request to a node at a time, and one for each counter at most.
ThirdRecord::Tally ThirdRecord::ask_third_nodes(CommitCounter counter, PoolNodeId partner) {
  Tally tally;
  for (const PoolNodeId node : peers_.all()) {
    if (node == partner) continue;
    const Third& third = thirds_[node];
    if (third.recorded >= counter) {
      ++tally.recorded;
    } else if (peers_.version_of(node)) {
      if (!third.asking_since && third.asked < counter) scope_.spawn(ask(node));
      if (!third.asking_since) continue;
      ++tally.awaited;
      if (!third.was_late && loop_.now() < *third.asking_since + late_after()) ++tally.awaited_soon;
    }
  }
  return tally;
}

// RollbackCheck sends the same request, and acts on the verdict. A node that drains adds its report
// unasked. Its record does not count, since it may have left already.
Task<> ThirdRecord::ask(PoolNodeId node) {
  Third& third = thirds_[node];
  third.asked = journal_.counter();
  const Time began = third.asking_since.emplace(loop_.now());
  pb::Request request;
  pb::RecordCounter& own = *request.mutable_record_counter();
  *own.mutable_counter() = encode(third.asked);
  *own.mutable_gaps() = state_.reboot_gaps();
  own.mutable_gaps()->clear_heard();
  const pb::Reply reply = co_await peers_.call(node, std::move(request));
  const bool is_recorded = reply.has_counter_verdict() &&
                           reply.counter_verdict() != pb::DISK_IS_OLD &&
                           !reply.has_witness_report();
  if (is_recorded) third.recorded = third.asked;
  third.was_late = !is_recorded || loop_.now() >= began + late_after();
  third.asking_since.reset();
  answered_.notify();
}

Duration ThirdRecord::late_after() const {
  return std::max(tuning::kMinThirdRecordDelay,
                  tuning::kThirdRecordDelayInCommits * journal_.last_commit_time());
}

}  // namespace tierswap
