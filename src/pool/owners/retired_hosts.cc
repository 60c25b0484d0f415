#include "pool/owners/retired_hosts.h"

#include "base/rare_path.h"
#include "pool/owners/tuning.h"

namespace tierswap {

void RetiredHosts::reclaim() {
  for (const uint32_t host : state_.retired_hosts()) {
    if (begun_.insert(host).second) scope_.spawn(reclaim(host));
  }
}

Task<> RetiredHosts::reclaim(uint32_t host) {
  const OwnerId owner{host};
  std::optional<SegmentKey> key = SegmentKey{.owner = owner};
  for (size_t dropped = 1; key && key->owner == owner; ++dropped) {
    store_.drop(*key);
    if (dropped % tuning::kRetiredSegmentsPerCommit == 0) co_await journal_.durable();
    key = store_.first_after(key);
  }
  if (usage_of(host).used_bytes() > 0) {
    rare_path<"manager: a retired host's segments are dropped">();
    co_await journal_.durable();
  }
  // A copy that is being packed keeps its new extents until it has been read back.
  while (store_.used_by(owner) > 0) co_await loop_.sleep(tuning::kRetiredHostCheckInterval);
  grants_.forget(owner);
  catalogs_.forget(owner);
  fences_.forget(owner);
}

pb::HostUsage RetiredHosts::usage_of(uint32_t host) const {
  pb::HostUsage usage;
  usage.set_retired(state_.retired_hosts().contains(host));
  const pb::Credit credit = grants_.credit(OwnerId{host});
  usage.set_used_bytes(credit.used_bytes());
  usage.set_granted_bytes(credit.granted_bytes());
  return usage;
}

}  // namespace tierswap
