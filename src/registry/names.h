// The names of nodes, as used in certificates, in etcd's keys and in messages. A disk has the name
// of its node.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"

namespace tierswap {

std::string host_name(uint32_t host);  // "host/3"
std::string host_name(OwnerId owner);
std::string node_name(PoolNodeId node);  // "pool/0"

// The key in etcd that says that the host or pool node of this name is retired.
std::string retirement_key(std::string_view node);

// The reverse of host_name() and node_name(). Empty for any other name.
std::optional<uint32_t> host_named(std::string_view name);
std::optional<PoolNodeId> node_named(std::string_view name);

// As in "pool/1 and pool/2".
std::string node_names(const std::vector<PoolNodeId>& nodes);

}  // namespace tierswap
