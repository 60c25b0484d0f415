#include "host/ledger/reclaimer.h"

#include "host/ledger/tuning.h"

namespace tierswap {

Reclaimer::Reclaimer(Loop& loop, Ledger& ledger, Uploader& uploader, Index& index,
                     IndexWriter& index_writer, bool spares_other_disk, Serial inherited_horizon)
    : loop_(loop),
      ledger_(ledger),
      uploader_(uploader),
      segments_(index.segments()),
      index_writer_(index_writer),
      spares_other_disk_(spares_other_disk),
      inherited_horizon_(inherited_horizon),
      has_emptied_(loop) {
  ledger.catalogs().horizon = [this] { return horizon(); };
  ledger.catalogs().on_empty = [this](const Segment& segment) {
    if (segment.is_being_refilled || !uploader_.is_settled(segment.name)) return;
    emptied_.insert(segment.name);
    has_emptied_.notify();
  };
  scope_.spawn(retire_loop());
}

// Until a catalog of this epoch is final, a recovery might still use one of an earlier epoch.
Serial Reclaimer::horizon() const {
  if (!ledger_.has_published()) return {};
  return spares_other_disk_ ? inherited_horizon_ : uploader_.horizon();
}

// No refill begins on an empty segment, so it stays empty.
Task<> Reclaimer::retire_loop() {
  if (spares_other_disk_) {
    while (index_writer_.is_unchanged()) co_await loop_.sleep(tuning::kFirstChangePollInterval);
    co_await ledger_.record(kNever);
    spares_other_disk_ = false;
  }
  for (;;) {
    while (emptied_.empty()) co_await has_emptied_.wait();
    co_await ledger_.await_first_catalog();
    const std::vector<Serial> names(emptied_.begin(), emptied_.end());
    co_await ledger_.publish(kNever);
    co_await ledger_.record_in_pool(kNever);
    pb::HostChange change;
    for (const Serial name : names)
      change.add_segments_retired(std::to_underlying(segments_.by_name().at(name)));
    index_writer_.append(change);
    co_await index_writer_.durable();
    for (const Serial name : names) emptied_.erase(name);
    uploader_.drop(names);
  }
}

}  // namespace tierswap
