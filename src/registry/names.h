// The names of nodes and disks, as used in certificates, in etcd's keys and in messages.
#pragma once

#include <optional>
#include <string>

#include "base/ids.h"

namespace tierswap {

std::string host_name(uint32_t host);    // "host/3"
std::string node_name(PoolNodeId node);  // "pool/0"
std::string disk_name(OwnerId owner);    // "host/3/0"; a pool node's disk has the node's name.

// The key in etcd that says that the host or pool node of this name is retired.
std::string retirement_key(std::string_view node);

// The reverse of host_name(), node_name() and disk_name(). Empty for any other name.
std::optional<uint32_t> host_named(std::string_view name);
std::optional<PoolNodeId> node_named(std::string_view name);
std::optional<OwnerId> owner_named(std::string_view name);

}  // namespace tierswap
