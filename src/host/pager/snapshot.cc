#include "host/pager/snapshot.h"

namespace tierswap {

Snapshots take_snapshots(GuestMemory& memory, Fingerprinter& fingerprinter,
                         std::span<const PageNo> sorted, Effort effort) {
  Snapshots snapshots;
  for (const PageRange run : runs_of(sorted)) {
    if (!memory.protect(run)) {
      for (PageNo page = run.first; page < run.end(); ++page) snapshots.missed.push_back(page);
      continue;
    }
    const Bytes bytes = memory.read(run);
    for (uint32_t i = 0; i < run.count; ++i) {
      const ByteView page = ByteView(bytes).substr(i * kPageSize, kPageSize);
      snapshots.taken.push_back({run.first + i, pack(page, effort), fingerprinter.of(page)});
    }
  }
  return snapshots;
}

}  // namespace tierswap
