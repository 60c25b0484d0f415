// The end-to-end check of a memory guest's pages. As a page leaves, its guest's notes get the
// version that was acknowledged, and only that version is ever installed again. A record
// authenticates as one version of one page, and no version is issued twice. So an old disk, an old
// catalog or a wrong recovery can cost the guest a page, but cannot give it a stale or foreign one.
//
// The notes are the guest's own word. What keeps a hypervisor that forges them from another guest's
// pages is its claim; see SwapCache::accept_guest().
#pragma once

#include "host/swap/backend.h"

namespace tierswap {

// Whether a saved page may be installed from this version. Any thread may call it.
inline bool is_expected(const GuestMemory& memory, PageNo page, Version found) {
  if (found == Version::none) return false;  // Zeros are never saved.
  const Version noted = memory.noted_version(page);
  return noted == found || (noted == Version::none && !memory.has_all_versions());
}

// Release 0.1.0 saved pages without noting their versions. This notes those that the index has,
// which are as trustworthy as that release made them. Call it once the guest's claim is accepted.
// Once no version is missing, it tells the cache so.
Task<> note_missing_versions(Loop& loop, GuestMemory& memory, SwapCache& cache);

}  // namespace tierswap
