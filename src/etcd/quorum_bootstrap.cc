#include "etcd/quorum_bootstrap.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "etcd/command_line.h"
#include "etcd/tuning.h"

namespace tierswap {
namespace {

using nlohmann::json;

// A running etcd answers this with its list of members, even when it has no quorum.
constexpr const char* kQueryPath = "/members";
// Another member's etcd may call the peer port too. It treats this status as a transient failure.
constexpr unsigned kHttpUnavailable = 503;

ProxyRules::Decision answer_query(const std::optional<LogEnd>& own, const std::string& path) {
  const LogEnd end = own.value_or(LogEnd{});
  const json state = {{"has_log", own.has_value()}, {"term", end.term}, {"index", end.index}};
  return HttpAnswer{.status = kHttpUnavailable, .body = path == kQueryPath ? state.dump() : ""};
}

// A learner does not count towards a quorum.
bool lists_as_voter(const json& members, const std::string& peer) {
  return std::ranges::any_of(members, [&](const json& member) {
    return member.value("/peerURLs/0"_json_pointer, "") == "https://" + peer &&
           !member.value("isLearner", false);
  });
}

}  // namespace

Result<QuorumBootstrap> QuorumBootstrap::join(LinuxLoop& loop, const EtcdMemberConfig& config,
                                              std::optional<LogEnd> own) {
  QuorumBootstrap bootstrap(loop, config.id);
  bootstrap.own_ = std::make_shared<std::optional<LogEnd>>(own);
  for (uint32_t id = 0; id < config.peers.size(); ++id) {
    if (id == config.id) continue;
    auto client = HttpsClient::make(loop, config.peers[id], config.tls);
    if (!client) return fail(client);
    bootstrap.others_.push_back({id, config.peers[id], std::move(*client)});
  }
  auto proxy = HttpsProxy::open(loop, listen_address(config.peers[config.id]), config.tls,
                                {.authorize = [own = bootstrap.own_](const auto& request) {
                                  return answer_query(*own, request.path);
                                }});
  if (!proxy) return fail(proxy);
  bootstrap.proxy_ = std::move(*proxy);
  return bootstrap;
}

Task<bool> QuorumBootstrap::may_start() {
  using enum PeerState;
  if (!*own_) co_return false;
  const Time asked_at = loop_.now();
  std::multiset<PeerState> states;
  size_t ranked_before = 0;
  for (OtherMember& other : others_) {
    const PeerState state = co_await ask(other);
    if (state == unreachable && !std::exchange(other.warned, true)) {
      spdlog::warn("waiting to hear from etcd/{}, which may have writes that this disk has not",
                   other.id);
    }
    states.insert(state);
    ranked_before += state == voter || state == newer || (state == equal && other.id < id_);
  }
  has_newest_log_ |= states.count(equal) + states.count(older) == others_.size();
  const size_t majority = (others_.size() + 1) / 2 + 1;
  const bool allowed =
      has_newest_log_ || (!states.contains(unreachable) && ranked_before < majority);
  start_at_ =
      allowed ? std::min(start_at_, loop_.now() + tuning::kEtcdBootstrapSettleTime) : kNever;
  co_return asked_at >= start_at_;
}

Task<QuorumBootstrap::PeerState> QuorumBootstrap::ask(const OtherMember& other) {
  using enum PeerState;
  const HttpAnswer answer =
      co_await other.client->get(kQueryPath, tuning::kEtcdBootstrapQueryTimeout);
  const json reply = json::parse(answer.body, nullptr, /*allow_exceptions=*/false);
  if (reply.is_array()) co_return lists_as_voter(reply, other.peer) ? voter : learner;
  if (!reply.contains("has_log")) co_return unreachable;
  const LogEnd end{reply.value("term", uint64_t{0}), reply.value("index", uint64_t{0})};
  if (!reply.value("has_log", false) || end < *own_) co_return older;
  co_return end == *own_ ? equal : newer;
}

}  // namespace tierswap
