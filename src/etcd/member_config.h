// The config file of a supervised etcd member.
#pragma once

#include "daemon/config.h"

namespace tierswap {

// What the file `first_start` holds in a new cluster. One that an operator has made after the loss
// of all disks holds anything else.
inline constexpr std::string_view kNewClusterText = "This member may start a new cluster once.";

struct EtcdMemberConfig : NodeConfig {
  std::vector<std::string> peers;
  std::filesystem::path first_start;
  uint32_t answer_timeout_s = 10;
};

Settings settings_of(EtcdMemberConfig& config);
Result<> check(const EtcdMemberConfig& config);

}  // namespace tierswap
