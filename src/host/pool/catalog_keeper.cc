#include "host/pool/catalog_keeper.h"

#include "base/rare_path.h"
#include "format/bitmap.h"
#include "format/serial.h"

namespace tierswap {
namespace {

constexpr Duration kRetryPause = 20ms;
constexpr uint64_t kSlowestBytesPerSecond = 16 * kMiB;

void describe(const Segment& segment, pb::Catalog::Segment& entry) {
  *entry.mutable_name() = encode(segment.name);
  entry.set_bytes(segment.bytes);
  entry.set_slots(segment.slots);
  entry.set_current(segment.current);
  for (const uint32_t slot : segment.withheld) set_bit(*entry.mutable_current(), slot, false);
}

}  // namespace

CatalogKeeper::CatalogKeeper(Loop& loop, PoolLinks& links, Uploader& uploader,
                             SegmentTable& segments, Stage& stage)
    : loop_(loop),
      links_(links),
      uploader_(uploader),
      segments_(segments),
      stage_(stage),
      blockage_(loop),
      published_(loop) {
  scope_.spawn(watch_nodes());
  scope_.spawn(keep_publishing());
}

Task<bool> CatalogKeeper::publish(Hold hold) {
  const uint64_t wanted = made_ + 1;
  stale_ = true;
  segments_.changed().notify();
  while (acknowledged_ < wanted) {
    const Time end = blockage_.earliest_end(hold);
    if (loop_.now() >= end) co_return false;
    co_await published_.wait(end);
  }
  co_return true;
}

// A node with a new incarnation may have lost data. A new catalog ends any doubt about it.
Task<> CatalogKeeper::watch_nodes() {
  for (;;) {
    if (incarnations_ != links_.incarnations()) {
      incarnations_ = links_.incarnations();
      stale_ = true;
      segments_.changed().notify();
    }
    co_await links_.changed().wait();
  }
}

Task<> CatalogKeeper::keep_publishing() {
  for (;;) {
    while (!stale_ && !segments_.has_changes()) co_await segments_.changed().wait();
    while (!choose_keepers()) {
      blockage_.note_setback();
      co_await links_.changed().wait();
    }

    std::vector<Serial> emptied;
    const Time began = loop_.now();
    stale_ = false;
    const Result<> stored = co_await send(make_update(emptied));
    keepers_have_last_ = stored.has_value();
    if (stored) {
      acknowledged_ = made_;
      blockage_.note_progress();
      published_.notify();
      if (!emptied.empty()) scope_.spawn(retire(std::move(emptied)));
    } else {
      rare_path<"host: a catalog goes unacknowledged">();
      blockage_.note_setback();
      stale_ = true;
      co_await loop_.sleep(began + loop_.jitter(kRetryPause) - loop_.now());
    }
  }
}

// Overwrites wait for this, so it does not wait until a node is known to be silent. Each time that
// the patience runs out, it grows.
Task<Result<>> CatalogKeeper::send(pb::CatalogUpdate update) {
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
bool CatalogKeeper::choose_keepers() {
  if (keepers_have_last_ && keepers_[0]->takes_writes() && keepers_[1]->takes_writes()) return true;
  keepers_have_last_ = false;
  std::multimap<std::pair<bool, uint64_t>, Link> ranked;
  for (const Link& link : links_.writable()) {
    ranked.emplace(std::pair(link == keepers_[0] || link == keepers_[1], loop_.random()), link);
  }
  if (ranked.size() < 2) return false;
  keepers_ = {ranked.begin()->second, std::next(ranked.begin())->second};
  return true;
}

pb::CatalogUpdate CatalogKeeper::make_update(std::vector<Serial>& emptied) {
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
  // Until a catalog of this epoch is safe, a recovery might still go by one of an earlier epoch, so
  // this one may call nothing dead.
  if (has_published()) *catalog.mutable_horizon() = encode(uploader_.horizon());
  catalog.mutable_incarnations()->insert(incarnations_.begin(), incarnations_.end());
  for (const Serial name : names) {
    if (const Segment* segment = segments_.find(name)) {
      describe(*segment, *catalog.add_segments());
      if (segment->live_bytes == 0) emptied.push_back(name);
    } else {
      *update.add_removed() = encode(name);
    }
  }
  return update;
}

// No page can come to point into an empty segment, so it is still empty.
Task<> CatalogKeeper::retire(std::vector<Serial> emptied) {
  std::erase_if(emptied, [&](Serial name) {
    return !segments_.find(name) || !retiring_.insert(name).second;
  });
  pb::HostChange change;
  for (const Serial name : emptied) {
    change.add_segments_retired(std::to_underlying(segments_.by_name().at(name)));
  }
  stage_.append(change);
  co_await stage_.durable();
  for (const Serial name : emptied) retiring_.erase(name);
  uploader_.drop(emptied);
}

}  // namespace tierswap
