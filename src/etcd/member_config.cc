#include "etcd/member_config.h"

namespace tierswap {

Settings settings_of(EtcdMemberConfig& config) {
  return node_settings(config) + access_settings(config) +
         Settings{
             {"peers", &config.peers, "The members' peer addresses, in the same order as `etcd`.",
              kRequired},
             {"first_start", &config.first_start,
              "While this file exists the member may found the cluster. It then deletes it."},
             {"answer_timeout_s", &config.answer_timeout_s,
              "A caller that leaves an answer unread for this long is disconnected."},
         };
}

Result<> check(const EtcdMemberConfig& config) {
  if (config.peers.size() != config.etcd.size() || config.id >= config.peers.size()) {
    return fail(Code::invalid, "`etcd` and `peers` must each list every member, this one at `id`");
  }
  if (config.answer_timeout_s == 0)
    return fail(Code::invalid, "`answer_timeout_s` must be at least 1");
  if (Result<> valid = check_addresses("peers", config.peers); !valid) return valid;
  return check(static_cast<const NodeConfig&>(config));
}

}  // namespace tierswap
