#include "pool/store/disk_watch.h"

#include <spdlog/spdlog.h>

#include "pool/store/tuning.h"

namespace tierswap {

std::string DiskWatch::fault() const {
  if (syncs_hang()) return "does not finish a write";
  if (store_.reading_since() < loop_.now() - tuning::kDiskHangsAfter)
    return "does not finish a read";
  return reads_fail_ ? "fails every read" : "";
}

bool DiskWatch::syncs_hang() const {
  return journal_.persisting_since() < loop_.now() - tuning::kDiskHangsAfter;
}

Task<> DiskWatch::probe_loop() {
  for (int failures = 0;;) {
    co_await loop_.sleep(tuning::kDiskProbeInterval);
    failures = co_await can_read() ? 0 : failures + 1;
    reads_fail_ = failures >= tuning::kFailedDiskProbes;
    if (failures == tuning::kFailedDiskProbes) spdlog::warn("this node's disk {}", fault());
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
    const uint64_t offset = ++probes_ * kBlockSize % segment->bytes;
    if (co_await store_.read(*last_probed_, {offset, 1})) co_return true;
  }
  if (tried.size() == tuning::kPlacesPerDiskProbe) co_return false;
  // So few segments may all lie on bad blocks of a disk that works.
  for (uint64_t place = 0; place < tuning::kPlacesPerDiskProbe; ++place) {
    if (co_await nvm_.read(nvm_.size() / tuning::kPlacesPerDiskProbe * place, 1)) co_return true;
  }
  co_return false;
}

}  // namespace tierswap
