#include "pool/store/disk_watch.h"

#include <spdlog/spdlog.h>

#include "pool/store/tuning.h"

namespace tierswap {

std::string DiskWatch::fault() const {
  if (syncs_hang()) return "does not finish a write";
  if (reads_hang()) return "does not finish a read";
  if (!reads_fail_) return "";
  if (has_lied_) return "does not return what was written";
  return has_relapsed_ ? "fails again and again" : "fails every read";
}

bool DiskWatch::syncs_hang() const { return hangs_.has_hung(journal_.persisting_since()); }

bool DiskWatch::reads_hang() const { return hangs_.has_hung(store_.reads().turn_began()); }

bool DiskWatch::is_slow_to_commit() const {
  const Time since = journal_.persisting_since();
  return since != kNever &&
         std::max(loop_.now() - since, journal_.last_commit_time()) >= tuning::kSlowCommitTime;
}

bool DiskWatch::was_slow_to_commit() const {
  return is_slow_to_commit() || journal_.last_commit_time() >= tuning::kSlowCommitTime;
}

Task<> DiskWatch::probe_loop() {
  for (int failures = 0;;) {
    co_await loop_.sleep(tuning::kDiskProbeInterval);
    slow_probes_ = was_slow_to_commit() ? slow_probes_ + 1 : 0;
    // Hosts avoid a slow node, so it may get no commit that would show its recovery.
    if (slow_probes_ > 0 && !is_slow_to_commit()) std::ignore = journal_.durable();
    const Time began = loop_.now();
    const bool answers = co_await can_read();
    // A read that by itself outlasts every caller does not show that the disk works.
    const bool is_late = hangs_.has_hung(std::max(began, store_.reads().last_ended_turn_began()));
    const bool lies = answers && !is_late && co_await read_back_.finds_lie();
    has_lied_ |= lies;
    failures = answers && !lies ? 0 : failures + 1;
    note_probe(is_late || failures >= tuning::kFailedDiskProbes, failures > 0);
    if (failures == 0 && !reads_fail_) has_lied_ = false;
  }
}

// Each return makes the peers wait anew, so a disk that kept returning would never be replaced.
void DiskWatch::note_probe(bool shows_fault, bool has_failed) {
  const Time now = loop_.now();
  if (shows_fault && !reads_fail_) {
    reads_fail_ = true;
    has_relapsed_ = now < relapses_until_;
    spdlog::warn("this node's disk {}", fault());
  }
  if (!reads_fail_) return;
  if (shows_fault || has_failed) {
    failed_at_ = now;
  } else if (!has_relapsed_ || now >= failed_at_ + tuning::kDiskProbation) {
    reads_fail_ = false;
    if (has_lied_) read_back_.suspect_all();
    relapses_until_ = now + tuning::kDiskRelapseWindow;
  }
}

// It tries segments first, since a file system may answer for unused space without the device.
Task<bool> DiskWatch::can_read() {
  std::set<SegmentKey> tried;
  while (tried.size() < tuning::kPlacesPerDiskProbe) {
    last_probed_ = store_.first_after(last_probed_);
    if (!last_probed_) last_probed_ = store_.first_after({});
    if (!last_probed_ || !tried.insert(*last_probed_).second) break;
    const StoredSegment* segment = store_.find(*last_probed_);
    if (!segment) continue;
    // The last byte is never omitted.
    const uint64_t offset =
        segment->is_packed() ? segment->bytes - 1 : ++probes_ * kBlockSize % segment->bytes;
    if (co_await store_.read(*last_probed_, {offset, 1}, SegmentStore::Cache::bypassed))
      co_return true;
  }
  if (tried.size() == tuning::kPlacesPerDiskProbe) co_return false;
  // So few segments may all lie on bad blocks of a disk that works.
  for (uint64_t place = 0; place < tuning::kPlacesPerDiskProbe; ++place) {
    if (co_await nvm_.read_uncached(nvm_.size() / tuning::kPlacesPerDiskProbe * place, 1))
      co_return true;
  }
  co_return false;
}

}  // namespace tierswap
