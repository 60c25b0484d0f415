// A host's manifest: the machines that have run it, and the VMs that it has. etcd knows both, but
// may be restored or emptied, so a majority of the pool nodes keeps the manifest too.
//
// It is sealed with the host's secret. So no pool node can make one up, and a host with the wrong
// secret finds that none opens. An old one is harmless, since what it says stays true: it can only
// miss a later machine or a later removal.
#pragma once

#include <optional>

#include "base/ids.h"
#include "base/units.h"
#include "format/messages.pb.h"

namespace tierswap {

// Each VM takes 8 bytes of a manifest, which a pool node keeps in its journal.
inline constexpr size_t kMaxVmsPerHost = 8000;
inline constexpr size_t kMaxManifestBytes = 64 * kKiB;

pb::SealedManifest seal_manifest(ByteView host_secret, OwnerId owner, Serial number,
                                 const pb::Manifest& manifest);
// Nothing, unless this owner sealed it with this secret.
std::optional<pb::Manifest> open_manifest(ByteView host_secret, OwnerId owner,
                                          const pb::SealedManifest& sealed);

bool shows_removed(const pb::Manifest& manifest, const pb::VmSpec& vm);

}  // namespace tierswap
