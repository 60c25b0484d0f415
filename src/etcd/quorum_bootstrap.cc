#include "etcd/quorum_bootstrap.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "etcd/command_line.h"

namespace tierswap {
namespace {

using nlohmann::json;

// A running etcd answers this with its list of members, even when it has no quorum.
constexpr const char* kQuestion = "/members";
// Another member's etcd takes this status for a passing trouble.
constexpr unsigned kHttpUnavailable = 503;
constexpr Duration kAnswerTime = 1s;
// An etcd that is still replaying its log gives an old list. The others also get time to hear this
// member before it starts.
constexpr Duration kSteadyFor = 1500ms;

ProxyRules::Ruling tell(const std::optional<LogEnd>& own, const std::string& path) {
  const LogEnd end = own.value_or(LogEnd{});
  const json standing = {{"has_log", own.has_value()}, {"term", end.term}, {"index", end.index}};
  return HttpAnswer{.status = kHttpUnavailable, .body = path == kQuestion ? standing.dump() : ""};
}

// A learner runs, but helps to make no quorum.
bool lists_as_voter(const json& members, const std::string& peer) {
  return std::ranges::any_of(members, [&](const json& member) {
    return member.value("/peerURLs/0"_json_pointer, "") == "https://" + peer &&
           !member.value("isLearner", false);
  });
}

}  // namespace

Result<QuorumBootstrap> QuorumBootstrap::join(LinuxLoop& loop, const EtcdMemberConfig& config,
                                              std::optional<LogEnd> own) {
  QuorumBootstrap call(loop, config.id);
  call.own_ = std::make_shared<std::optional<LogEnd>>(own);
  for (uint32_t id = 0; id < config.peers.size(); ++id) {
    if (id == config.id) continue;
    auto client = HttpsClient::make(loop, config.peers[id], config.tls);
    if (!client) return fail(client);
    call.others_.push_back({id, config.peers[id], std::move(*client)});
  }
  auto gate = HttpsProxy::open(
      loop, bindable(config.peers[config.id]), config.tls,
      {.screen = [own = call.own_](const auto& request) { return tell(*own, request.path); }});
  if (!gate) return fail(gate);
  call.gate_ = std::move(*gate);
  return call;
}

Task<bool> QuorumBootstrap::may_start() {
  using enum Standing;
  if (!*own_) co_return false;
  const Time asked_at = loop_.now();
  std::multiset<Standing> heard;
  size_t before = 0;
  for (Other& other : others_) {
    const Standing standing = co_await ask(other);
    if (standing == silent && !std::exchange(other.missed, true)) {
      spdlog::warn("waiting to hear from etcd/{}, which may have writes that this disk has not",
                   other.id);
    }
    heard.insert(standing);
    before += standing == voter || standing == newer || (standing == level && other.id < id_);
  }
  has_newest_log_ |= heard.count(level) + heard.count(older) == others_.size();
  const size_t majority = (others_.size() + 1) / 2 + 1;
  const bool allowed = has_newest_log_ || (!heard.contains(silent) && before < majority);
  start_at_ = allowed ? std::min(start_at_, loop_.now() + kSteadyFor) : kNever;
  co_return asked_at >= start_at_;
}

Task<QuorumBootstrap::Standing> QuorumBootstrap::ask(const Other& other) {
  using enum Standing;
  const HttpAnswer answer = co_await other.client->get(kQuestion, kAnswerTime);
  const json said = json::parse(answer.body, nullptr, /*allow_exceptions=*/false);
  if (said.is_array()) co_return lists_as_voter(said, other.peer) ? voter : learner;
  if (!said.contains("has_log")) co_return silent;
  const LogEnd end{said.value("term", uint64_t{0}), said.value("index", uint64_t{0})};
  if (!said.value("has_log", false) || end < *own_) co_return older;
  co_return end == *own_ ? level : newer;
}

}  // namespace tierswap
