#include "etcd/membership.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "etcd/tuning.h"

namespace tierswap {
namespace {

using nlohmann::json;

constexpr std::string_view kScheme = "https://";

}  // namespace

Result<EtcdMembership> EtcdMembership::connect(LinuxLoop& loop, const EtcdMemberConfig& config) {
  EtcdOptions options = config.etcd_options();
  options.members.erase(options.members.begin() + config.id);
  auto others = EtcdGateway::make(loop, options);
  if (!others) return fail(others);
  return EtcdMembership(loop, config.peers[config.id], std::move(*others));
}

Task<bool> EtcdMembership::others_have_quorum() {
  co_return (co_await others_->get("quorum")).has_value();
}

Task<bool> EtcdMembership::was_removed(uint64_t id) {
  bool removed = false;
  Signal answered(loop_);
  Scope asking;
  asking.spawn(check_removed(id, removed, answered));
  if (asking.size() > 0) co_await answered.wait(loop_.now() + tuning::kEtcdRemovalCheckTimeout);
  co_return removed;
}

Task<> EtcdMembership::check_removed(uint64_t id, bool& removed, Signal& answered) {
  if (co_await others_have_quorum()) {
    const std::vector<Member> listed = co_await members();
    removed = std::ranges::count(listed, std::to_string(id), &Member::id) == 0;
  }
  answered.notify();
}

// A member lists only the changes that it has applied. The linearizable read in
// others_have_quorum() makes it apply them all first.
Task<std::vector<EtcdMembership::Member>> EtcdMembership::members() {
  for (Retry retry(loop_, {.delay = tuning::kEtcdMembershipPollInterval});; co_await retry.wait()) {
    if (!co_await others_have_quorum()) continue;
    const auto reply =
        co_await others_->call("cluster/member/list", json::object(), EtcdGateway::Kind::read);
    if (!reply) continue;
    std::vector<Member> listed;
    for (const json& member : reply->value("members", json::array())) {
      listed.push_back(
          {.id = member.value("ID", ""),
           .peer = member.value("/peerURLs/0"_json_pointer, "").erase(0, kScheme.size()),
           .learner = member.value("isLearner", false)});
    }
    co_return listed;
  }
}

Task<std::optional<EtcdMembership::Member>> EtcdMembership::own_entry() {
  for (const Member& member : co_await members()) {
    if (member.peer == peer_) co_return member;
  }
  co_return std::nullopt;
}

// etcd refuses membership changes for a few seconds after any member has been unreachable. So a
// failure is only logged, and callers read the member list to see whether the change was made.
Task<> EtcdMembership::request(std::string change, json details) {
  const auto reply = co_await others_->call("cluster/member/" + change, std::move(details),
                                            EtcdGateway::Kind::change);
  if (!reply) spdlog::debug("member {}: {}", change, reply.error().message);
  co_await loop_.sleep(tuning::kEtcdMembershipPollInterval);
}

Task<> EtcdMembership::remove_self() {
  while (const std::optional<Member> own = co_await own_entry()) {
    const json details = {{"ID", own->id}};
    co_await request("remove", details);
  }
}

Task<std::vector<std::string>> EtcdMembership::add_self_as_learner() {
  const json details = {{"peerURLs", {std::string(kScheme) + peer_}}, {"isLearner", true}};
  while (!co_await own_entry()) co_await request("add", details);
  std::vector<std::string> peers;
  for (const Member& member : co_await members()) peers.push_back(member.peer);
  co_return peers;
}

// The leader refuses to promote a learner that is behind, so it is safe to ask at any time.
Task<> EtcdMembership::promote_self() {
  for (auto own = co_await own_entry(); own && own->learner; own = co_await own_entry()) {
    const json details = {{"ID", own->id}};
    co_await request("promote", details);
  }
}

}  // namespace tierswap
