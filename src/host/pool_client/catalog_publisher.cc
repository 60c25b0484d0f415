#include "host/pool_client/catalog_publisher.h"

#include "base/rare_path.h"
#include "format/bitmap.h"
#include "format/serial.h"

namespace tierswap {
namespace {

constexpr Duration kRetryPause = 20ms;
// For this long, an acknowledged catalog shows that the next one is likely to be stored too.
constexpr Duration kAnswerHoldsFor = 20ms;
constexpr uint64_t kSlowestBytesPerSecond = 16 * kMiB;

}  // namespace

CatalogPublisher::CatalogPublisher(Loop& loop, PoolLinks& links, Uploader& uploader,
                                   SegmentTable& segments, IndexWriter& index_writer,
                                   ProgressRecorder& progress)
    : loop_(loop),
      links_(links),
      uploader_(uploader),
      segments_(segments),
      index_writer_(index_writer),
      progress_(progress),
      refusals_(loop, links.registry(), links.owner()),
      no_progress_timer_(loop),
      published_(loop) {
  scope_.spawn(watch_nodes());
  scope_.spawn(keep_publishing());
}

Task<bool> CatalogPublisher::publish(Deadline hold) {
  const uint64_t wanted = made_ + 1;
  stale_ = true;
  segments_.changed().notify();
  while (acknowledged_in_full_ < wanted) {
    const Time end = no_progress_timer_.earliest_end(hold);
    if (loop_.now() >= end) co_return false;
    co_await published_.wait(end);
  }
  co_return true;
}

Task<> CatalogPublisher::await_first() {
  while (!has_published()) co_await published_.wait();
}

// A node with a new incarnation may have lost data. A new catalog ends any doubt about it.
Task<> CatalogPublisher::watch_nodes() {
  for (;;) {
    if (incarnations_ != links_.incarnations()) {
      incarnations_ = links_.incarnations();
      stale_ = true;
      segments_.changed().notify();
    }
    co_await links_.changed().wait();
  }
}

Task<> CatalogPublisher::keep_publishing() {
  for (;;) {
    while (!stale_ && !segments_.has_changes()) co_await segments_.changed().wait();
    while (!choose_keepers()) {
      no_progress_timer_.note_setback();
      co_await links_.changed().wait();
    }

    std::vector<Serial> emptied;
    const Time began = loop_.now();
    // Once a catalog has omitted a slot, the change cannot be refused until the pool or etcd has
    // heard of the refusal. So unless these nodes have just stored a catalog, they first get one
    // that omits nothing new.
    const bool may_omit = !segments_.withholds_any() ||
                          (keepers_have_last_ && began <= acknowledged_at_ + kAnswerHoldsFor);
    stale_ = !may_omit;
    const bool stored = (co_await send(make_update(may_omit, emptied))).has_value();
    keepers_have_last_ = stored;
    if (stored) {
      acknowledged_ = made_;
      if (may_omit) acknowledged_in_full_ = made_;
      acknowledged_at_ = loop_.now();
      refusals_.note_acknowledged({links_.epoch(), made_});
      no_progress_timer_.note_progress();
      published_.notify();
      if (!emptied.empty()) scope_.spawn(retire(std::move(emptied)));
    } else {
      rare_path<"host: a catalog goes unacknowledged">();
      no_progress_timer_.note_setback();
      stale_ = true;
      co_await loop_.sleep(began + loop_.jitter(kRetryPause) - loop_.now());
    }
  }
}

// Overwrites wait for this, so it does not wait until a node is known to be silent. Each time that
// the patience runs out, it grows.
Task<Result<>> CatalogPublisher::send(pb::CatalogUpdate update) {
  const Duration timeout =
      patience_.get() + time_to_move(update.ByteSizeLong(), kSlowestBytesPerSecond);
  pb::Request request;
  *request.mutable_put_catalog()->mutable_update() = std::move(update);
  request.mutable_put_catalog()->set_partner(keepers_[1]->member.id());
  const Time began = loop_.now();
  const pb::Reply reply =
      co_await links_.call_pair(keepers_[0], keepers_[1], std::move(request), timeout);
  patience_.note_answer(std::min(loop_.now() - began, timeout));
  co_return outcome(reply);
}

// Stays with a pair while it works, since a new pair needs the whole catalog. The new one avoids
// the old, one of which may be dead.
bool CatalogPublisher::choose_keepers() {
  const auto is_fit = [this](const Link& it) {
    return it->takes_writes() && links_.find(it->id()) == it;
  };
  if (keepers_have_last_ && std::ranges::all_of(keepers_, is_fit)) return true;
  keepers_have_last_ = false;
  std::multimap<std::pair<bool, uint64_t>, Link> ranked;
  for (const Link& link : links_.writable()) {
    ranked.emplace(std::pair(link == keepers_[0] || link == keepers_[1], loop_.random()), link);
  }
  if (ranked.size() < 2) return false;
  keepers_ = {ranked.begin()->second, std::next(ranked.begin())->second};
  return true;
}

pb::CatalogUpdate CatalogPublisher::make_update(bool may_omit, std::vector<Serial>& emptied) {
  pb::CatalogUpdate update;
  std::set<Serial> names = segments_.take_changes();
  if (keepers_have_last_) {
    *update.mutable_base() = encode(Serial{links_.epoch(), made_});
  } else {
    names.clear();
    for (const auto& [name, handle] : segments_.by_name()) names.insert(names.end(), name);
  }

  pb::Catalog& catalog = *update.mutable_catalog();
  *catalog.mutable_number() = encode(Serial{links_.epoch(), ++made_});
  refusals_.note_made({links_.epoch(), made_});
  // Until a catalog of this epoch is safe, a recovery might still go by one of an earlier epoch, so
  // this one may call nothing dead.
  if (has_published()) *catalog.mutable_horizon() = encode(uploader_.horizon());
  catalog.mutable_incarnations()->insert(incarnations_.begin(), incarnations_.end());
  for (const Serial name : names) {
    if (Segment* segment = segments_.find(name)) {
      describe(*segment, may_omit, *catalog.add_segments());
      if (segment->live_bytes == 0) emptied.push_back(name);
    } else {
      *update.add_removed() = encode(name);
    }
  }
  return update;
}

void CatalogPublisher::describe(Segment& segment, bool may_omit, pb::Catalog::Segment& entry) {
  *entry.mutable_name() = encode(segment.name);
  entry.set_bytes(segment.bytes);
  entry.set_slots(segment.slots);
  entry.set_current(segment.current);
  for (auto& [slot, withheld] : segment.withheld) {
    withheld.was_omitted |= may_omit;
    if (withheld.was_omitted) {
      set_bit(*entry.mutable_current(), slot, false);
    } else {
      segments_.mark_changed(segment.name);  // The next catalog must omit it.
    }
  }
}

// No page can come to point into an empty segment, so it is still empty. An earlier copy of this
// disk may point into it though, so first that copy must be barred from serving.
Task<> CatalogPublisher::retire(std::vector<Serial> emptied) {
  std::erase_if(emptied, [&](Serial name) {
    return !segments_.find(name) || !retiring_.insert(name).second;
  });
  if (emptied.empty()) co_return;
  co_await progress_.record();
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
