// The command line that runs etcd as one of a cluster's members.
#pragma once

#include "etcd/member_config.h"

namespace tierswap {

// etcd's client socket. The path is relative to the runtime folder, which is etcd's working
// directory, because a full path could be too long for a socket. etcd requires the ":0".
inline constexpr const char* kEtcdSocket = "etcd.sock:0";
// Where the other members' connections arrive; see peer_proxy.h.
inline constexpr const char* kEtcdPeerSocket = "peer.sock:0";
// Where the supervisor reads etcd's metrics. Unlike the client socket, it works without a quorum.
inline constexpr const char* kEtcdMetricsSocket = "metrics.sock:0";

// Through this socket, in its own runtime folder, every other member's etcd reaches member `id`. So
// etcd's member list names it instead of an address; see peer_dialer.h.
inline std::string socket_to_member(uint32_t id) { return "to-" + std::to_string(id) + ".sock:0"; }
inline std::string peer_url(uint32_t id) { return "unix://" + socket_to_member(id); }

enum class EtcdVersion : uint8_t { v3_4, v3_5 };

// A member reads and rewrites etcd's private files, so this fails unless it knows the version.
Result<EtcdVersion> installed_etcd();

// Removes the variables that would conflict with a member's own settings from this process, and
// sets those that only that version has.
void set_etcd_environment(const EtcdMemberConfig& config, EtcdVersion version);

// If `alone`, etcd removes every other member from the membership on its disk.
std::vector<std::string> etcd_command(const EtcdMemberConfig& config, bool alone);

}  // namespace tierswap
