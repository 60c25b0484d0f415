// A host's manifest: the VMs that it has. etcd knows them, but may be restored or emptied, so the
// host's witnesses keep the manifest too.
//
// It is sealed with the host's secret. So no pool node can make one up, and a host with the wrong
// secret finds that none opens. An old one can only miss a later VM, quota or removal, and
// the command that made the change has waited for the pool, or left it in etcd.
#pragma once

#include <optional>

#include "base/ids.h"
#include "base/result.h"
#include "base/units.h"
#include "format/messages.pb.h"

namespace tierswap {

// A pool node keeps each manifest in its journal. The VMs may take all of it but 4 KiB, which is
// enough for 1,350 with the longest names.
inline constexpr size_t kMaxManifestBytes = 256 * kKiB;
inline constexpr size_t kMaxManifestVmBytes = kMaxManifestBytes - 4 * kKiB;
inline constexpr size_t kManifestSealBytes = 128;  // An upper bound on what sealing adds.
// An upper bound.
inline size_t manifest_bytes(const pb::VmSpec& vm) { return 125 + vm.name().size(); }

pb::SealedManifest seal_manifest(ByteView host_secret, OwnerId owner, Serial number,
                                 const pb::Manifest& manifest);
// Nothing, unless this owner sealed it with this secret.
std::optional<pb::Manifest> open_manifest(ByteView host_secret, OwnerId owner,
                                          const pb::SealedManifest& sealed);

// Whether a host could admit a VM of this size and quota.
Result<> check_size(const pb::VmSpec& vm);
Result<> check_quota(const pb::VmSpec& vm);

// As etcd stores it, since that may be the VM's only record.
pb::VmSpec with_checksum(pb::VmSpec vm);

bool lists(const pb::Manifest& manifest, const pb::VmSpec& vm);  // As one that is not removed.
bool shows_removed(const pb::Manifest& manifest, const pb::VmSpec& vm);
// Adds the manifest's VMs to those that etcd lists. etcd's records bear no tag, so where both have
// a VM, etcd can only show that it was removed, became memory or got a later quota.
void merge_vms(const pb::Manifest& manifest, std::vector<pb::VmSpec>& listed);

}  // namespace tierswap
