#include "etcd/peer.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "etcd/command_line.h"
#include "etcd/tuning.h"
#include "io/linux/etcd_requests.h"
#include "io/linux/listen_address.h"

namespace tierswap {
namespace {

using nlohmann::json;

constexpr const char* kQueryPath = "/members";
constexpr unsigned kHttpOk = 200;
// Another member's etcd may call the peer port too. It treats this status as a transient failure.
constexpr unsigned kHttpUnavailable = 503;

}  // namespace

void to_json(json& message, const LogSummary& log) {
  message = {{"term", log.end.term},
             {"index", log.end.index},
             {"current_term", log.current_term},
             {"committed_term", log.committed.term},
             {"committed_index", log.committed.index}};
}

void from_json(const json& message, LogSummary& log) {
  log.end = {message.value("term", uint64_t{0}), message.value("index", uint64_t{0})};
  log.current_term = message.value("current_term", uint64_t{0});
  log.committed = {message.value("committed_term", uint64_t{0}),
                   message.value("committed_index", uint64_t{0})};
}

Result<std::unique_ptr<HttpsProxy>> announce(LinuxLoop& loop, const EtcdMemberConfig& config,
                                             const WaitingMember& self) {
  json state = self.log;
  state["lost_data"] = self.lost_data;
  state["reached"] = self.reached;
  state["may_hide_entries"] = self.may_hide_entries;
  state["has_restore_pending"] = self.has_restore_pending;
  state["is_founding"] = self.is_founding;
  const auto answer = [body = state.dump()](const ProxyRules::Request& request) {
    return HttpAnswer{.status = kHttpUnavailable, .body = request.path == kQueryPath ? body : ""};
  };
  return HttpsProxy::open(loop, listen_address(config.peers[config.id]), config.tls,
                          {.authorize = answer});
}

Result<EtcdPeer> EtcdPeer::connect(LinuxLoop& loop, const EtcdMemberConfig& config, uint32_t id) {
  EtcdPeer peer(loop, config, id);
  for (std::unique_ptr<HttpsClient>* client : {&peer.etcd_, &peer.supervisor_}) {
    auto made = peer.client_for(config.etcd[id]);
    if (!made) return fail(made);
    *client = std::move(*made);
  }
  return peer;
}

Result<std::vector<EtcdPeer>> EtcdPeer::connect(LinuxLoop& loop, const EtcdMemberConfig& config) {
  std::vector<EtcdPeer> peers;
  for (uint32_t id = 0; id < config.peers.size(); ++id) {
    if (id == config.id) continue;
    Result<EtcdPeer> peer = connect(loop, config, id);
    if (!peer) return fail(peer);
    peers.push_back(std::move(*peer));
  }
  return peers;
}

Result<std::unique_ptr<HttpsClient>> EtcdPeer::client_for(const std::string& address) const {
  return HttpsClient::make(loop_, address, config_.tls, "etcd/" + std::to_string(id_));
}

// Each query has a new connection, because etcd closes one that is idle for five seconds.
Task<> EtcdPeer::ask_all(std::span<EtcdPeer> peers, Duration timeout) {
  std::vector<std::pair<EtcdPeer*, Future<HttpAnswer>>> queries;
  for (EtcdPeer& peer : peers) {
    peer.state_ = AbsentMember{};
    if (const auto client = peer.client_for(peer.config_.peers[peer.id_]))
      queries.emplace_back(&peer, (*client)->get(kQueryPath, timeout));
  }
  for (auto& [peer, answer] : queries) peer->state_ = peer->state_in(co_await answer);
}

Task<bool> EtcdPeer::any_denies(std::span<EtcdPeer> peers, LogOwner asker, Duration timeout) {
  bool is_denied = false;
  for (EtcdPeer& peer : peers) {
    const auto* running = std::get_if<RunningMember>(&peer.state_);
    if (running && running->askers_id == asker.member) {
      peer.has_removed_asker_ = false;
    } else if (running) {
      is_denied = true;
      if (!peer.has_removed_asker_ && co_await peer.says_removed(asker, timeout)) {
        spdlog::warn("etcd/{} has removed this member's id", peer.id_);
        peer.has_removed_asker_ = true;
      }
    }
    is_denied |= peer.has_removed_asker_;
  }
  co_return is_denied;
}

// etcd keeps the ids that it has removed, and never uses one again, so no part of a replay shows a
// valid id as removed. This asks for a Raft stream and names no receiver, which etcd refuses with
// one of these two reasons if it has nothing against the id. Any other answer counts against it.
Task<bool> EtcdPeer::says_removed(LogOwner asker, Duration timeout) const {
  const auto client = client_for(config_.peers[id_]);
  if (!client) co_return true;
  const HttpsClient::Headers headers{{"X-Etcd-Cluster-ID", fmt::format("{:x}", asker.cluster)},
                                     {"X-Server-Version", "3.4.0"}};
  const HttpAnswer answer = co_await (*client)->get_with(
      headers, fmt::format("/raft/stream/message/{:x}", asker.member), timeout);
  co_return answer.status != 0 && answer.status != kHttpUnavailable &&
      !answer.body.contains("sender not found") && !answer.body.contains("to field mismatch");
}

// The list of an etcd that has only just begun to replay its log is empty.
MemberState EtcdPeer::state_in(const HttpAnswer& answer) const {
  const json reply = json::parse(answer.body, nullptr, /*allow_exceptions=*/false);
  if (reply.contains("lost_data")) {
    return WaitingMember{.log = reply,
                         .lost_data = reply.value("lost_data", true),
                         .reached = reply.value("reached", reply),
                         .may_hide_entries = reply.value("may_hide_entries", false),
                         .has_restore_pending = reply.value("has_restore_pending", false),
                         .is_founding = reply.value("is_founding", false)};
  }
  if (!reply.is_array()) return AbsentMember{};
  RunningMember running;
  bool is_listed = false;
  for (const json& member : reply) {
    const std::string url = member.value("/peerURLs/0"_json_pointer, "");
    const bool votes = !member.value("isLearner", false);
    if (votes) running.voters.insert(url);
    running.has_had_quorum |= member.contains("clientURLs");
    if (url == peer_url(config_.id)) running.askers_id = member.value("id", uint64_t{0});
    if (url == peer_url(id_)) running.is_voter = votes;
    is_listed |= url == peer_url(id_);
  }
  return is_listed ? MemberState(running) : AbsentMember{};
}

Task<Result<json>> EtcdPeer::call(std::string method, std::string request, Duration timeout) {
  const HttpAnswer answer = co_await etcd_->post("/v3/" + method, std::move(request), timeout);
  json reply = json::parse(answer.body, nullptr, /*allow_exceptions=*/false);
  if (answer.status != kHttpOk || !reply.is_object())
    co_return fail(Code::unreachable, method + ": " + answer.body);
  co_return Result<json>(std::in_place, std::move(reply));
}

// It deletes the key "\0", which nobody writes. The member answers once it has applied that.
Task<Result<LogEnd>> EtcdPeer::commit_barrier(Duration timeout) {
  const Result<json> committed = co_await call("kv/deleterange", R"({"key": "AA=="})", timeout);
  if (!committed) co_return fail(committed);
  const Result<json> status = co_await call("maintenance/status", "{}", timeout);
  if (!status) co_return fail(status);
  co_return LogEnd{etcd_number_at(*status, "/raftTerm"), etcd_number_at(*status, "/raftIndex")};
}

Task<Result<uint64_t>> EtcdPeer::add_asker() {
  const json request = {{"peerURLs", {peer_url(config_.id)}}};
  const Result<json> added =
      co_await call("cluster/member/add", request.dump(), tuning::kEtcdMaxPeerTimeout);
  if (!added) co_return fail(added);
  co_return etcd_number_at(*added, "/member/ID");
}

}  // namespace tierswap
