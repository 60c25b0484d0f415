#include "host/pool_client/progress_recorder.h"

#include "base/rare_path.h"
#include "format/furthest_counter.h"
#include "host/lease/tuning.h"
#include "host/pool_client/tuning.h"

namespace tierswap {
namespace {

// The highest value that more than half of these have reached.
template <class T>
T reached_by_majority(std::vector<T> values) {
  std::ranges::sort(values);
  return values[(values.size() - 1) / 2];
}

}  // namespace

ProgressRecorder::ProgressRecorder(Machine machine, PoolLinks& links, Lease& lease, Disk disk)
    : loop_(machine.loop),
      links_(links),
      lease_(lease),
      disk_(std::move(disk)),
      labels_(machine.loop, machine.rollback_marker.sent(), disk_.stamp),
      no_progress_timer_(machine.loop),
      recorded_(machine.loop) {
  scope_.spawn(tick_loop());
  scope_.spawn(reconnect_loop());
}

Task<> ProgressRecorder::fence_majority() {
  Retry retry(loop_, {.delay = tuning::kProgressCheckInterval});
  while (!co_await links_.refresh()) co_await retry.wait();
  const CommitCounter counter = request_recording();
  while (!majority_has(counter)) co_await recorded_.wait_for(tuning::kProgressCheckInterval);
}

Task<bool> ProgressRecorder::record(Time deadline) {
  const CommitCounter counter = request_recording();
  for (review(); safe_ < counter; review()) {
    if (loop_.now() >= deadline) co_return false;
    co_await recorded_.wait(std::min(deadline, loop_.now() + tuning::kProgressCheckInterval));
  }
  co_return true;
}

Task<bool> ProgressRecorder::record_in_pool(Time deadline) {
  const CommitCounter counter = disk_.counter();
  const auto has_it = [&](const Link& link) { return nodes_[link->id()].recorded >= counter; };
  if (!co_await record(deadline)) co_return false;
  while (2 * std::ranges::count_if(links_.all(), has_it) <= std::ssize(links_.all())) {
    if (loop_.now() >= deadline) co_return false;
    co_await recorded_.wait(std::min(deadline, loop_.now() + tuning::kProgressCheckInterval));
  }
  co_return true;
}

Task<bool> ProgressRecorder::record_in_registry() const {
  if (disk_.is_withheld()) co_return false;
  co_return co_await disk_.publish_in_registry(disk_.counter());
}

// A change may have waited long for something else. The pool is pinged meanwhile, but the registry
// is not, so only a fresh answer of the registry counts.
Task<bool> ProgressRecorder::await_reach(Deadline change) {
  const Time since = (is_pool_in_reach() ? change.began : loop_.now()) - tuning::kProgressTrustTime;
  if (answered_at_ >= since) co_return true;
  answer_wanted_since_ = std::max(answer_wanted_since_, since);
  send_to_all();
  for (review(); answered_at_ < since; review()) {
    const bool awaits_answers = is_pool_in_reach() && !disk_.is_withheld();
    awaits_answers ? no_progress_timer_.note_progress() : no_progress_timer_.note_failure();
    const Time end = no_progress_timer_.earliest_end(change);
    if (loop_.now() >= end) co_return false;
    co_await recorded_.wait(std::min(end, loop_.now() + tuning::kProgressCheckInterval));
  }
  co_return true;
}

Task<bool> ProgressRecorder::confirm_epoch(Time deadline) {
  const BootTime began = ask_since_ = loop_.boot_time();
  send_to_all();
  while (accepted_since_ < began && loop_.now() < deadline) co_await recorded_.wait(deadline);
  co_return accepted_since_ >= began;
}

CommitCounter ProgressRecorder::request_recording() {
  wanted_ = disk_.counter();
  send_to_all();
  return wanted_;
}

void ProgressRecorder::send_to_all() {
  if (disk_.is_withheld()) return;
  for (const Link& link : links_.all()) {
    if (!nodes_[link->id()].sending_since) scope_.spawn(send(link));
  }
}

// For a waiter: turns to the registry if the pool cannot give what is wanted.
void ProgressRecorder::review() {
  if (disk_.is_withheld()) return;
  if (is_pool_in_reach() || is_sending_to_registry_) return;
  if (safe_ < wanted_ || answered_at_ < answer_wanted_since_) scope_.spawn(send_to_registry());
}

Task<> ProgressRecorder::send_to_registry() {
  is_sending_to_registry_ = true;
  const CommitCounter counter = disk_.counter();
  if (!co_await disk_.publish_in_registry(counter)) {
    co_await Retry(loop_, {.delay = tuning::kProgressCheckInterval}).wait();
  } else if (!is_pool_in_reach()) {
    rare_path<"host: only etcd records a commit">();
    note_recorded(counter, loop_.now());
  }
  is_sending_to_registry_ = false;
  recorded_.notify();
}

void ProgressRecorder::note_recorded(CommitCounter counter, Time answered_at) {
  if (answered_at > answered_at_) no_progress_timer_.note_progress();
  safe_ = std::max(safe_, counter);
  answered_at_ = std::max(answered_at_, answered_at);
}

// A node that has gone silent or has restarted since its answer may have lost its disk.
void ProgressRecorder::count_answers() {
  std::vector<CommitCounter> counters;
  std::vector<CommitCounter> checked;
  std::vector<Time> times;
  std::vector<BootTime> asked;
  for (const Link& link : links_.all()) {
    const Node& node = nodes_[link->id()];
    const bool counts = link->reads.responsive() && node.connection == link->reads.connections();
    const bool vouches = counts && !node.may_miss_successor;
    checked.push_back(counts ? node.checked : CommitCounter{});
    counters.push_back(vouches ? node.recorded : CommitCounter{});
    times.push_back(vouches ? node.answered_at : Time::min());
    asked.push_back(vouches ? node.asked_at : BootTime::min());
  }
  if (counters.empty()) return;
  accepted_since_ = std::max(accepted_since_, reached_by_majority(asked));
  lease_.renew(accepted_since_);
  labels_.note_checked(reached_by_majority(checked));
  note_recorded(reached_by_majority(counters), reached_by_majority(times));
}

bool ProgressRecorder::is_pool_in_reach() {
  const size_t count = std::ranges::count_if(links_.all(), [&](const Link& link) {
    const Node& node = nodes_[link->id()];
    return link->reads.responsive() && !node.has_failed && !node.may_miss_successor &&
           (!node.sending_since || loop_.now() < *node.sending_since + tuning::kProgressLateAfter);
  });
  return 2 * count > links_.all().size();
}

bool ProgressRecorder::majority_has(CommitCounter counter) {
  const size_t count = std::ranges::count_if(links_.all(), [&](const Link& link) {
    const Node& node = nodes_[link->id()];
    return node.recorded >= counter && node.is_caught_up;
  });
  return links_.all().empty() || 2 * count > links_.all().size();
}

// An idle host asks the pool nothing for as long as the registry renews its lease.
Task<> ProgressRecorder::tick_loop() {
  for (;; co_await loop_.sleep(tuning::kProgressRecordInterval)) {
    if (lease_.needs_renewal())
      ask_since_ = std::max(ask_since_, loop_.boot_time() - tuning::kLeaseRenewalAge);
    request_recording();
  }
}

Task<> ProgressRecorder::reconnect_loop() {
  for (;;) {
    co_await links_.changed().wait();
    send_to_all();
    count_answers();
    recorded_.notify();
  }
}

// A disk that has come back first reports the counter that it had, which is below that of the run
// in between. That is no successor, if it changed nothing.
bool ProgressRecorder::is_outrun_by(CommitCounter known) const {
  const bool is_earlier_run = known.incarnation < incarnation_of(links_.epoch());
  return (is_earlier_run ? known.last_change() : known) > disk_.counter();
}

// All nodes are sent the same counter, which is signed once.
const pb::CommitCounter& ProgressRecorder::with_signature(CommitCounter counter) {
  const Bytes encoded = encode(counter).SerializeAsString();
  if (std::exchange(last_encoded_, encoded) != encoded || !last_signed_.has_signature())
    sign(links_.signer(), links_.epoch(), last_signed_ = labels_.for_pool(counter));
  return last_signed_;
}

// Of a node's answer to `counter`.
bool ProgressRecorder::passes_check(Node& node, CommitCounter counter,
                                    const pb::Progress& progress) {
  if (disk_.awaits_pool_opinion()) return true;
  if (const auto foreign = labels_.find_foreign(links_.signer(), links_.owner(), progress)) {
    disk_.on_other_history(*foreign);
    return false;
  }
  node.checked = progress.catching_up() ? CommitCounter{} : counter;
  return true;
}

bool ProgressRecorder::needs_counter(const Link& link) {
  const Node& node = nodes_[link->id()];
  return node.recorded < wanted_ || !node.is_caught_up ||
         node.connection != link->reads.connections() || node.may_miss_successor ||
         node.asked_at < ask_since_;
}

// Shows without a sync that a node which took the last counter is still in reach. It checks no
// fence, so it records nothing and renews no lease.
Task<bool> ProgressRecorder::ping(Link link) {
  Node& node = nodes_[link->id()];
  node.sending_since = loop_.now();
  pb::Request request;
  request.mutable_ping();
  if (!outcome(co_await link->reads.call(std::move(request), tuning::kProgressLateAfter)))
    co_return false;
  node.answered_at = loop_.now();
  count_answers();
  recorded_.notify();
  co_return true;
}

// One request to a node at a time, so a slow node gets fewer of them.
Task<> ProgressRecorder::send(Link link) {
  Node& node = nodes_[link->id()];
  while (link->reads.responsive() &&
         (needs_counter(link) || node.answered_at < answer_wanted_since_)) {
    if (!needs_counter(link) && !node.has_failed && co_await ping(link)) continue;
    const CommitCounter counter = disk_.counter();
    const uint64_t connection = link->reads.connections();
    const Time began = node.sending_since.emplace(loop_.now());
    const BootTime asked_at = loop_.boot_time();
    pb::Request request;
    *request.mutable_record_progress() = with_signature(counter);
    const pb::Reply reply =
        co_await links_.call(link, &PoolLink::reads, request, tuning::kProgressRecordTimeout);
    node.has_failed = !reply.has_progress() || loop_.now() >= began + tuning::kProgressLateAfter;
    recorded_.notify();
    if (!reply.has_progress()) break;
    if (const CommitCounter known = furthest_in(reply.progress()); is_outrun_by(known)) {
      if (signed_counter_in(links_.signer(), links_.owner(), reply.progress())) {
        disk_.on_outrun(known);
      } else {
        node.has_failed = true;
      }
      break;
    }
    if (!passes_check(node, counter, reply.progress())) break;
    // The answer must count towards a majority of the present members, even if etcd is down.
    if (!co_await links_.learn_members(link, reply.progress())) {
      node.has_failed = true;
      break;
    }
    node.recorded = counter;
    node.connection = connection;
    node.is_caught_up = !reply.progress().catching_up();
    node.may_miss_successor = !node.is_caught_up || reply.progress().may_miss_successor();
    node.answered_at = loop_.now();
    node.asked_at = asked_at;
    count_answers();
    recorded_.notify();
    if (node.recorded >= wanted_) break;  // If it is catching up, the next tick asks again.
  }
  node.sending_since.reset();
}

}  // namespace tierswap
