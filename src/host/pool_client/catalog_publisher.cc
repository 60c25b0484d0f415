#include "host/pool_client/catalog_publisher.h"

#include <atomic>

#include "base/rare_path.h"
#include "format/bitmap.h"
#include "format/serial.h"
#include "host/pool_client/tuning.h"
#include "rpc/server.h"

namespace tierswap {

CatalogPublisher::CatalogPublisher(Loop& loop, PoolLinks& links, Uploader& uploader, Index& index,
                                   IndexWriter& index_writer, ProgressRecorder& progress,
                                   RollbackMarker::Unlisted& unlisted, uint32_t part_segments)
    : loop_(loop),
      links_(links),
      uploader_(uploader),
      index_(index),
      segments_(index.segments()),
      index_writer_(index_writer),
      progress_(progress),
      refusals_(loop, links.registry(), links.owner()),
      unlisted_(unlisted),
      floor_(loop, links, progress),
      part_segments_(part_segments),
      history_(tuning::kCatalogHistoryParts * part_segments),
      no_progress_timer_(loop),
      published_(loop) {
  no_progress_timer_.count_as_progress([this] { return links_.has_slow_call(); });
  // No catalog follows the commit of a change, so the bounds must fall without one.
  index_.on_pages_left_pool = withholdings_.on_release = [this] {
    if (withholdings_.all.empty()) note_unlisted();
  };
  // An earlier run may have ended before it reported its dead slots.
  for (const auto& [id, vm] : index_.vms()) {
    if (vm.spec.is_memory() && vm.guest.swap_outs > 0 && segments_.count() > 0)
      listed_pages_[id] = vm.spec.quota_bytes() / kPageSize;
  }
  scope_.spawn(watch_incarnations());
  scope_.spawn(publish_loop());
  if (spares_lost_disk_) scope_.spawn(await_first_change());
}

Task<bool> CatalogPublisher::publish(Deadline deadline, CatalogNeed need) {
  const uint64_t wanted = made_ + 1;
  is_publish_due_ = true;
  segments_.changed().notify();
  while ((need == CatalogNeed::pair ? stored_on_pair_ : acknowledged_in_full_) < wanted) {
    const Time end = no_progress_timer_.earliest_end(deadline);
    if (loop_.now() < end) {
      co_await published_.wait(end);
    } else if (is_only_late()) {
      co_await published_.wait_for(tuning::kUploadCheckInterval);
    } else {
      co_return false;
    }
  }
  co_return true;
}

uint64_t CatalogPublisher::unlisted_pages(const VmState& vm) const {
  std::set<PageNo> pages;
  for (const Withholding* each : withholdings_.all) each->add_omitted(vm.id(), pages);
  refusals_.add_unrestored(vm.id(), pages);
  // The slot of a page that is leaving is current no more, so no page counts twice.
  return vm.leaving_pages + std::ranges::count_if(pages, [&](PageNo page) {
           const PageLocation place = vm.table.get(page).location;
           return place.in_pool() && test_bit(segments_.at(place.segment()).current, place.slot());
         });
}

uint64_t CatalogPublisher::unconfirmed_pages(VmId vm) const {
  return inherited_unlisted_.is_known ? inherited_unlisted_.of(vm) : UINT64_MAX;
}

// A crash leaves each bound as it was or as it is now. Both hold, since a catalog that leaves out
// more is sent only after this call.
void CatalogPublisher::note_unlisted() {
  RollbackMarker::Unlisted bounds = inherited_unlisted_;
  for (const Withholding* each : withholdings_.all) each->count_omitted(bounds);
  refusals_.count_unrestored(bounds);
  for (const auto& [id, vm] : index_.vms()) bounds.of(id) += vm.leaving_pages;
  unlisted_.pages = bounds.pages;
  std::atomic_signal_fence(std::memory_order_release);
  unlisted_.is_known = bounds.is_known;
}

uint64_t CatalogPublisher::listed_pages(VmId vm) const {
  const auto found = listed_pages_.find(vm);
  return found == listed_pages_.end() ? 0 : found->second;
}

void CatalogPublisher::count_listed_pages() {
  listed_in_last_made_.clear();
  for (const auto& [id, vm] : index_.vms()) {
    if (vm.is_swap_disk()) continue;
    const uint64_t pages = std::min(vm.used_pages(), vm.pool_pages + vm.departing.size());
    listed_in_last_made_[id] = pages;
    listed_pages_[id] = std::max(listed_pages(id), pages);
  }
}

bool CatalogPublisher::is_only_late() const {
  return was_cut_short_ && std::ranges::all_of(replicas_, &PoolLink::is_up);
}

void CatalogPublisher::list(Departure& departure, PageEntry copy) {
  departure.listed = copy;
  departure.listed_from = made_ + 1;
  segments_.mark_current(copy);
}

bool CatalogPublisher::unlist(Departure& departure, CatalogNeed need) {
  departure.is_cancelled = true;
  if (const auto copy = std::exchange(departure.listed, std::nullopt)) {
    rare_path<"host: a departure is cancelled">();
    segments_.mark_dead(*copy);
    if (made_ >= departure.listed_from) departure.unlisted_from = made_ + 1;
  }
  return (need == CatalogNeed::pair ? stored_on_pair_ : acknowledged_) < departure.unlisted_from;
}

Task<> CatalogPublisher::await_first() {
  while (!has_published()) co_await published_.wait();
}

// A node with a new incarnation may have lost data. A catalog that names the new incarnation tells
// a recovery that it was written after that loss.
Task<> CatalogPublisher::watch_incarnations() {
  for (;;) {
    if (incarnations_ != links_.incarnations()) {
      incarnations_ = links_.incarnations();
      is_publish_due_ = true;
      segments_.changed().notify();
    }
    co_await links_.changed().wait();
  }
}

void CatalogPublisher::spare_until_first_change() {
  if (!index_writer_.is_unchanged() || std::exchange(spares_lost_disk_, true)) return;
  scope_.spawn(await_first_change());
}

Task<> CatalogPublisher::await_first_change() {
  while (index_writer_.is_unchanged()) co_await loop_.sleep(tuning::kFirstChangePollInterval);
  co_await progress_.record(kNever);
  spares_lost_disk_ = false;
  is_publish_due_ = true;  // With a horizon.
  segments_.changed().notify();
}

Task<> CatalogPublisher::await_due() {
  while (!is_publish_due_ && !segments_.has_urgent_changes()) {
    const Time due = segments_.has_changes() ? answered_at_ + tuning::kLazyCatalogInterval : kNever;
    if (loop_.now() >= due) co_return;
    co_await segments_.changed().wait(due);
  }
}

Task<> CatalogPublisher::publish_loop() {
  for (;;) {
    co_await await_due();
    while (links_.withholds_state() || !choose_replicas()) {
      no_progress_timer_.note_failure();
      co_await links_.changed().wait();
    }

    const Time began = loop_.now();
    // Once a catalog has omitted a slot, the change cannot be refused until the pool or etcd has
    // heard of the refusal. So unless these nodes have just stored an update, they first get one
    // that omits nothing new.
    const bool may_omit =
        !segments_.withholds_any() ||
        (replicas_have_last_ && began <= answered_at_ + tuning::kCatalogTrustTime);
    pb::CatalogUpdate update = make_update(may_omit);
    note_unlisted();
    count_listed_pages();
    cursor_ = cursor_after(update);
    is_publish_due_ = !may_omit || is_unfinished(update);
    const Result<> stored = co_await send(std::move(update));
    replicas_have_last_ = stored.has_value();
    answered_at_ = loop_.now();
    if (!stored) {
      note_failed(stored.error());
      co_await Retry(loop_, tuning::kCatalogRetry).wait(loop_.now() - began);
    } else if (cursor_.after == Serial{}) {
      note_stored(may_omit);
    }
  }
}

void CatalogPublisher::note_stored(bool may_omit) {
  failures_in_a_row_ = 0;
  acknowledged_ = made_;
  if (may_omit) acknowledged_in_full_ = made_;
  for (const Link& link : replicas_) last_stored_on_[link->id()] = cursor_.base;
  refusals_.note_acknowledged(cursor_.base);
  inherited_unlisted_ = {.is_known = true};
  note_unlisted();
  no_progress_timer_.note_progress();
  published_.notify();
  if (!emptied_.empty()) scope_.spawn(retire(std::exchange(emptied_, {})));
}

void CatalogPublisher::note_failed(const Error& error) {
  rare_path<"host: a catalog goes unacknowledged">();
  ++failures_in_a_row_;
  no_progress_timer_.note_failure();
  is_publish_due_ = true;
  emptied_.clear();
  if (error.code != Code::conflict) return;
  for (const Link& link : replicas_) last_stored_on_.erase(link->id());  // One has lost data.
}

// Overwrites wait for the catalog, so the call times out as soon as it is later than usual, well
// before a node is known to be down. Each such timeout makes the next one longer. A later part gets
// the longest timeout, or a catalog of many parts might never get through. It is given up only
// when one of its nodes stops answering pings.
Task<Result<>> CatalogPublisher::send(pb::CatalogUpdate update) {
  const bool is_later_part = continues_draft(update);
  const bool has_more_parts = is_unfinished(update);
  const Serial number = number_of(update);
  const Duration timeout = (is_later_part ? tuning::kPoolWriteTimeout : timeout_.get()) +
                           time_to_move(update.ByteSizeLong(), tuning::kMinCatalogBytesPerSecond);
  pb::Request request;
  *request.mutable_put_catalog()->mutable_update() = std::move(update);
  request.mutable_put_catalog()->set_partner(replicas_[1]->member.id());
  const Time began = loop_.now();
  Task<pb::Reply> call = links_.call_pair(replicas_[0], replicas_[1], std::move(request), timeout);
  Task<pb::Reply> answer =
      is_later_part ? while_replicas_respond(std::move(call)) : std::move(call);
  const pb::Reply reply = co_await std::move(answer);
  // An attempt that was only late stays so while the parts of the next one get through.
  if (!outcome(reply) || !has_more_parts)
    was_cut_short_ =
        !outcome(reply) && loop_.now() >= began + timeout && timeout < tuning::kPoolWriteTimeout;
  timeout_.note_answer(std::min(loop_.now() - began, timeout));
  if (!outcome(reply) || has_more_parts) co_return outcome(reply);

  std::set pair = {replicas_[0]->id(), replicas_[1]->id()};
  const size_t needed = reply.third_nodes_needed();
  lacks_third_record_ = needed > 0 && !co_await floor_.record(number, std::move(pair), needed);
  stored_on_pair_ = made_;
  listed_pages_ = listed_in_last_made_;
  if (!lacks_third_record_) co_return {};
  published_.notify();
  rare_path<"host: a catalog gets no third record">();
  // The two have it all the same, so the next attempt need send only a difference. That must name
  // the empty segments again, or none of them would be retired.
  for (const Link& link : replicas_) last_stored_on_[link->id()] = number;
  for (const Serial name : emptied_) {
    if (segments_.find(name)) segments_.mark_changed(name);
  }
  co_return fail(Code::unreachable, "neither etcd nor enough other pool nodes can be reached");
}

Task<pb::Reply> CatalogPublisher::while_replicas_respond(Task<pb::Reply> call) {
  const auto await_reply = [](Task<pb::Reply> task, std::optional<pb::Reply>& result,
                              Signal& done) -> Task<> {
    result = co_await std::move(task);
    done.notify();
  };
  std::optional<pb::Reply> reply;
  Signal answered(loop_);
  Scope calling;
  calling.spawn(await_reply(std::move(call), reply, answered));
  while (!reply && std::ranges::all_of(replicas_, &PoolLink::is_up)) {
    co_await answered.wait_for(tuning::kUploadCheckInterval);
  }
  co_return reply ? std::move(*reply)
                  : error_reply({Code::unreachable, "a node has stopped responding"});
}

// Keeps the same pair of nodes while it works, because its differences are the smallest. A new
// pair avoids both nodes of the old one if it can, since either may be the one that failed, and
// prefers nodes that have a recent catalog. That alone would alternate between two pairs, and a
// split of the pool can part both.
bool CatalogPublisher::choose_replicas() {
  const auto is_fit = [this](const Link& it) {
    return it->takes_writes() && links_.find(it->id()) == it;
  };
  if (replicas_have_last_ && std::ranges::all_of(replicas_, is_fit)) return true;
  replicas_have_last_ = false;
  const bool is_free_choice =
      failures_in_a_row_ > 0 && failures_in_a_row_ % tuning::kCatalogFailuresPerRandomPair == 0;
  std::multimap<std::tuple<bool, bool, uint64_t>, Link> ranked;
  for (const Link& link : links_.writable()) {
    const bool is_avoided = !is_free_choice && (link == replicas_[0] || link == replicas_[1]);
    const bool needs_all = !is_free_choice && !history_.reaches(last_stored_on_[link->id()]);
    ranked.emplace(std::tuple(is_avoided, needs_all, loop_.random()), link);
  }
  if (ranked.size() < 2) return false;
  replicas_ = {ranked.begin()->second, std::next(ranked.begin())->second};
  cursor_ = {std::min(last_stored_on_[replicas_[0]->id()], last_stored_on_[replicas_[1]->id()])};
  if (history_.reaches(cursor_.base)) rare_path<"host: another pair gets only a difference">();
  return true;
}

pb::CatalogUpdate CatalogPublisher::make_update(bool may_omit) {
  const Serial number{links_.epoch(), ++made_};
  std::set<Serial> changes = segments_.take_changes();
  if (may_omit) changes.merge(std::exchange(yet_to_omit_, {}));
  history_.note(number, {changes.begin(), changes.end()});
  refusals_.note_made(number);
  for (const Serial name : changes) {
    if (!segments_.find(name)) sent_.erase(name);
  }

  pb::Catalog head;
  *head.mutable_number() = encode(number);
  // Until two nodes have a catalog of this epoch, a recovery might still use one of an earlier
  // epoch. So the first catalog has no horizon, and declares no segment dead.
  if (has_published())
    *head.mutable_horizon() = encode(may_delete() ? uploader_.horizon() : inherited_horizon);
  head.mutable_incarnations()->insert(incarnations_.begin(), incarnations_.end());
  pb::CatalogUpdate update =
      next_update(std::move(head), segments_.by_name(), history_, cursor_, part_segments_,
                  [&](SegmentHandle handle, pb::Catalog::Segment& entry) {
                    describe(segments_.at(handle), may_omit, entry);
                  });
  sent_.note(update);
  if (!is_unfinished(update)) {
    update.mutable_catalog()->set_digest(sent_.digest());
    sign(links_.signer(), *update.mutable_catalog());
  }
  return update;
}

void CatalogPublisher::describe(Segment& segment, bool may_omit, pb::Catalog::Segment& entry) {
  *entry.mutable_name() = encode(segment.name);
  entry.set_bytes(segment.bytes);
  entry.set_slots(segment.slots);
  entry.set_current(segment.current);
  uint64_t sum = segment.current_sum;
  for (auto& [slot, withheld] : segment.withheld) {
    withheld.was_omitted |= may_omit;
    if (withheld.was_omitted) {
      set_bit(*entry.mutable_current(), slot, false);
      if (test_bit(segment.current, slot)) sum -= withheld.term;
    } else {
      yet_to_omit_.insert(segment.name);
    }
  }
  if (segment.generation != Serial{}) {
    *entry.mutable_generation() = encode(segment.generation);
    entry.set_current_tag(segments_.summer().tag(segment.name, sum));
  }
  if (segment.live_bytes == 0 && !segment.is_being_refilled && uploader_.is_settled(segment.name))
    emptied_.push_back(segment.name);
}

// No refill begins on an empty segment, so it is still empty. An earlier copy of this
// disk may point into it though, so first that copy must be barred from serving.
Task<> CatalogPublisher::retire(std::vector<Serial> emptied) {
  std::erase_if(emptied, [&](Serial name) {
    return !segments_.find(name) || !retiring_.insert(name).second;
  });
  if (emptied.empty()) co_return;
  while (!may_delete()) co_await published_.wait();
  co_await progress_.record_in_pool(kNever);
  pb::HostChange change;
  for (const Serial name : emptied) {
    change.add_segments_retired(std::to_underlying(segments_.by_name().at(name)));
  }
  index_writer_.append(change);
  co_await index_writer_.durable();
  for (const Serial name : emptied) retiring_.erase(name);
  uploader_.drop(emptied);
}

}  // namespace tierswap
