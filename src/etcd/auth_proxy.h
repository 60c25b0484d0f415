// What stands on a member's client port, since etcd itself listens only on a socket in its private
// runtime folder. Operators and members reach all of etcd. A host or a pool node may read the
// registry, and make the changes that registry/rights.h allows it.
#pragma once

#include <thread>

#include "etcd/https_proxy.h"
#include "etcd/member_config.h"

namespace tierswap {

ProxyRules::Ruling screen_etcd_request(const std::string& cluster,
                                       const ProxyRules::Request& request);

// It has a thread of its own, so that no caller waits for the minder's syncs.
class AuthProxy {
 public:
  static Result<std::unique_ptr<AuthProxy>> open(const EtcdMemberConfig& config);
  ~AuthProxy() { loop_.stop(); }

 private:
  LinuxLoop loop_;
  std::unique_ptr<HttpsProxy> gate_;
  std::jthread thread_;
};

}  // namespace tierswap
