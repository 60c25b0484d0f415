// All that the checker knows of one VM's swap. It outlives the daemons that serve the VM.
#pragma once

#include <algorithm>
#include <functional>
#include <set>

#include "base/ids.h"
#include "format/common.pb.h"
#include "host/index/page_location.h"
#include "sim/page_model.h"

namespace tierswap::sim {

// How many reads have met a misread sector so far, on one host's disk and on all pool disks.
struct Misreads {
  uint64_t local = 0;
  uint64_t pool = 0;
};

// The circumstances in which a host may fail a read or refuse a write without breaking a promise.
struct AllowedFailures {
  bool may_lose_any_page = false;  // The host has been retired.
  // A swap-in may fail, without its page being lost, if the page's tier misread meanwhile.
  std::function<Misreads()> misreads = [] { return Misreads{}; };
  std::function<PageLocation(VmId, PageNo)> location_of;
  // Whether a change that has waited until now, for at least kJudgedWait, may be refused.
  std::function<bool()> may_refuse;
  // Whether a page that nobody has touched may leave the pool, and so have only one copy again.
  std::function<bool()> may_take_back;
};

inline constexpr Duration kJudgedWait = 3s;

enum class Access : uint8_t { swap_in, overwrite, free };

struct VmModel {
  struct Page : PageModel {
    bool may_hold_any(const std::set<ContentId>& contents) const {
      return std::ranges::any_of(contents, [this](ContentId it) { return may_hold(it); });
    }
    // Its host may have no record of it any more. Such a page is not charged to the quota.
    bool may_be_forgotten() const { return may_be_lost() || may_hold_any(destroyed_in_pool); }
    // Whether faults have destroyed the page in the tier where its host looks for it.
    bool is_destroyed_at(PageLocation location) const {
      if (location.in_pool()) return may_hold_any(destroyed_in_pool);
      if (!location.is_local()) return may_be_forgotten();
      return may_hold_any(destroyed_locally);
    }
    bool is_surely_stored() const { return !may_be_forgotten() && !may_hold(kZeros); }

    // The contents of its records that faults have destroyed; see HarmLedger.
    std::set<ContentId> destroyed_locally;
    std::set<ContentId> destroyed_in_pool;
    // The page has moved to the pool, or was seen idle there, so it must survive the loss of the
    // host's disk. That ends with a change that is not refused, or when the host acts on a read by
    // taking it out of the pool.
    bool settled_in_pool = false;
    bool was_read = false;           // Since it settled.
    Time promoted_at = Time::min();  // When that began, unless it has moved to the pool since.
    uint64_t changes = 0;
  };

  VmModel(pb::VmSpec vm, uint32_t page_stride, AllowedFailures& host_failures)
      : spec(std::move(vm)),
        stride(page_stride),
        pages(spec.size_bytes() / kPageSize / stride),
        allowed_failures(host_failures) {}

  VmId id() const { return VmId{spec.id()}; }
  // The guest and the model number only the pages that the guest uses.
  PageNo in_vm(PageNo page) const { return page * stride; }

  const pb::VmSpec spec;  // As it was added.
  const uint32_t stride;
  // In pages. They differ after a change that did not succeed, which a lost disk may bring to
  // light.
  uint64_t min_quota = spec.quota_bytes() / kPageSize;
  uint64_t max_quota = min_quota;
  // The host's disk may have gone back unnoticed, since a memory guest last had its claim accepted.
  bool disk_may_be_old = false;
  // The pages' guest refuses old versions by itself, so its changes have waited for no catalog.
  bool guest_checks_versions = false;
  std::vector<Page> pages;
  AllowedFailures& allowed_failures;
  std::function<void(PageNo, Access)> on_access;
};

}  // namespace tierswap::sim
