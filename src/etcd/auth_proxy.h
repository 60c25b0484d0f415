// The authorizing proxy on a member's client port. etcd itself listens only on a Unix socket in the
// member's private runtime folder, so every client passes through here. Operators and other members
// reach all of etcd, and may copy this member's disk (disk_copy.h). A host or a pool node may read
// its cluster's keys, and make the changes that registry/rights.h allows it. The supervisor process
// owns the proxy.
#pragma once

#include <thread>

#include "daemon/key_updater.h"
#include "etcd/answer_check.h"
#include "etcd/https_proxy.h"
#include "etcd/member_config.h"
#include "etcd/record_quota.h"
#include "etcd/scrub.h"

namespace tierswap {

// Decides what becomes of a host's or a pool node's request. Without the operator's key to check
// them, no retirement is passed on.
ProxyRules::Decision authorize_etcd_request(const std::string& cluster,
                                            const ProxyRules::Request& request,
                                            OperatorKey* operator_key = nullptr,
                                            RecordQuota* quota = nullptr);

// It runs on a thread of its own, so that no client waits while the supervisor syncs the log.
class AuthProxy {
 public:
  static Result<std::unique_ptr<AuthProxy>> open(const EtcdMemberConfig& config, ScrubNotes& scrub);
  ~AuthProxy() { loop_.stop(); }

 private:
  void begin_any_pending_era();
  Result<> prepare_for_era(EraCause cause);

  std::filesystem::path data_;
  LinuxLoop loop_;
  std::unique_ptr<HttpsProxy> proxy_;
  std::unique_ptr<EtcdGateway> etcd_;
  std::optional<KeyUpdater> keys_;  // Keeps the member's keys current, for the proxy and for etcd.
  std::unique_ptr<EtcdGateway> patient_etcd_;
  std::optional<RecordQuota> quota_;
  std::optional<AnswerCheck> answers_;
  std::unique_ptr<EtcdGateway> own_etcd_;  // Leads to this member alone.
  std::optional<Scope> pending_era_;       // No node is answered while it has a task.
  Scope tasks_;
  std::jthread thread_;
};

}  // namespace tierswap
