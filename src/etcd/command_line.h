// The command line that runs etcd as one of a cluster's members.
#pragma once

#include "etcd/member_config.h"

namespace tierswap {

// Only members' certificates carry this name, and only it is admitted as a peer.
inline constexpr const char* kEtcdPeerName = "etcd.tierswap";

// In the runtime folder, which is the working one: a full path could be too long. etcd insists on
// a port.
inline constexpr const char* kEtcdSocket = "etcd.sock:0";

struct EtcdStart {
  std::vector<std::string> peers;  // The members, for an etcd whose disk is empty.
  bool joins = false;              // They are running already.
  bool alone = false;              // Forget the members that the disk knows of.
};

// Only an IP address can be listened on. For a name, that is all of them.
std::string bindable(const std::string& address);

std::vector<std::string> etcd_command(const EtcdMemberConfig& config, const EtcdStart& start);

}  // namespace tierswap
