// The etcd client, which uses etcd's JSON gateway. It stays with a member for as long as that
// answers, and then moves to the next. It belongs to its loop.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "io/linux/etcd_failover.h"
#include "io/linux/etcd_requests.h"
#include "io/linux/https_client.h"

namespace tierswap {

struct EtcdOptions {
  std::vector<std::string> members;  // Their client addresses.
  TlsFiles tls;
  std::string cluster;              // Clusters can share an etcd: each uses only /tierswap/NAME/.
  std::filesystem::path authority;  // The cluster's own ca.crt, also with an external etcd.
  // If set, every swap also fails with `conflict` while this key exists.
  std::string veto_key{};
  Duration extra_patience{};  // With each member, for a caller on which nobody waits.
  bool is_patient = false;    // For a command, which waits for a silent etcd as io/patience.h says.
};

class EtcdGateway final : public KeyValue {
 public:
  static Result<std::unique_ptr<EtcdGateway>> make(LinuxLoop& loop, const EtcdOptions& options);

  Task<Result<Value>> get(std::string key) override;
  Task<Result<std::map<std::string, std::string>>> list(std::string prefix) override;
  Task<Result<>> swap(std::string key, Value expected, Value desired) override;
  Task<Result<>> swap_while(Guard guard, std::string key, Value expected, Value desired) override;
  OperatorKey& operator_key() override { return *operator_key_; }

  // Any call of etcd's API, such as "cluster/member/list". A change is never sent twice.
  using Kind = EtcdFailover::Kind;
  Task<Result<nlohmann::json>> call(std::string method, nlohmann::json request, Kind kind);

  // Of the member that it asks first.
  std::optional<std::chrono::sys_seconds> certificate_expiry() const {
    return members_[failover_.preferred()].client->certificate_expiry();
  }

 private:
  struct Member {
    std::string address;
    std::unique_ptr<HttpsClient> client;
  };

  // Asks each member in turn. `may_have_changed` is set if a change has reached one.
  Task<Result<nlohmann::json>> ask_members(const std::string& method, const nlohmann::json& request,
                                           Kind kind, bool& may_have_changed);
  Task<Result<std::map<std::string, std::string>>> range(EtcdRead read);
  Task<Result<>> transact(std::string key, nlohmann::json request);

  LinuxLoop* loop_ = nullptr;
  bool is_patient_ = false;
  bool has_given_up_ = false;  // Until etcd answers again, so that a command waits only once.
  std::string root_;
  std::string veto_key_;
  Duration extra_patience_{};
  std::unique_ptr<OperatorKey> operator_key_;
  std::vector<Member> members_;
  EtcdFailover failover_{1, 0};
};

}  // namespace tierswap
