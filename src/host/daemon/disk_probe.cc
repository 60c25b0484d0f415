#include "host/daemon/disk_probe.h"

namespace tierswap {

std::string DiskProbe::fault() const {
  if (hangs_.has_hung(reading_since_)) return "does not finish a read";
  return reads_fail_ ? "fails many reads" : "";
}

Task<> DiskProbe::probe_loop() {
  for (;;) {
    co_await loop_.sleep(tuning::kHostDiskProbeInterval);
    if (!reads_fail_ && co_await can_read()) continue;
    int failures = 0;
    for (int read = 0; read < tuning::kHostDiskSampleReads; ++read) {
      if (!co_await can_read()) ++failures;
    }
    reads_fail_ = failures >= (reads_fail_ ? 1 : tuning::kHostDiskSampleFailures);
  }
}

Task<bool> DiskProbe::can_read() {
  reading_since_ = loop_.now();
  const Result<Bytes> read = co_await nvm_.read_uncached(loop_.random() % nvm_.size(), 1);
  reading_since_ = kNever;
  co_return read.has_value();
}

}  // namespace tierswap
