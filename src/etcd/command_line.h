// The command line that runs etcd as one of a cluster's members.
#pragma once

#include "etcd/member_config.h"

namespace tierswap {

// Only members' certificates carry this DNS name, and etcd admits no peer without it.
inline constexpr const char* kEtcdPeerName = "etcd.tierswap";

// etcd's client socket. The path is relative to the runtime folder, which is etcd's working
// directory, because a full path could be too long for a socket. etcd requires the ":0".
inline constexpr const char* kEtcdSocket = "etcd.sock:0";

struct EtcdStart {
  std::vector<std::string> peers;  // The members, for an etcd whose disk is empty.
  bool joins = false;              // Join a running cluster, instead of founding one.
  bool alone = false;              // Forget the members that the disk knows of.
};

// etcd can listen only on an IP address, so for a DNS name this returns the wildcard address.
std::string listen_address(const std::string& address);

std::vector<std::string> etcd_command(const EtcdMemberConfig& config, const EtcdStart& start);

}  // namespace tierswap
