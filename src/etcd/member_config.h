// The config file of a supervised etcd member.
#pragma once

#include "daemon/config.h"

namespace tierswap {

struct EtcdMemberConfig : NodeConfig {
  std::vector<std::string> peers;
  std::filesystem::path first_start;
};

Settings settings_of(EtcdMemberConfig& config);
Result<> check(const EtcdMemberConfig& config);

}  // namespace tierswap
