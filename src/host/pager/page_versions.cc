#include "host/pager/page_versions.h"

#include "host/pager/tuning.h"

namespace tierswap {

Task<> note_missing_versions(Loop& loop, GuestMemory& memory, SwapCache& cache) {
  if (memory.has_all_versions()) co_return cache.note_guest_checks_versions();
  bool has_all = true;
  for (PageNo page = 0; page < memory.pages(); ++page) {
    if (memory.is_saved(page) && memory.noted_version(page) == Version::none) {
      const Version stored = cache.version_of(page);
      memory.note_version(page, stored);
      has_all &= stored != Version::none;  // A lost page may yet come back with its disk.
    }
    if ((page + 1) % tuning::kAdoptedPagesPerTurn == 0) co_await loop.yield();
  }
  if (!has_all) co_return;
  memory.note_all_versions();
  cache.note_guest_checks_versions();
}

}  // namespace tierswap
