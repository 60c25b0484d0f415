#include "etcd/answer_check.h"

#include <nlohmann/json.hpp>

#include "etcd/await_task.h"
#include "etcd/tuning.h"

namespace tierswap {
namespace {

namespace asio = boost::asio;
using nlohmann::json;

constexpr unsigned kHttpOk = 200;

// An answer opens with a flat header, which names the member. The rest is the same text on each,
// and is not parsed, since a list of all VMs would hold up every other request.
std::string_view contents_of(std::string_view answer) {
  return answer.substr(answer.find('}') + 1);
}

json revision_of(const std::string& answer) {
  json opening = json::parse(answer.substr(0, answer.find('}') + 1) + '}', nullptr,
                             /*allow_exceptions=*/false);
  return opening.is_object() ? opening["header"]["revision"] : json();
}

// Revision zero is the newest. The answer is empty after a failure.
Task<std::string> read(EtcdPeer& member, const EtcdRead& keys, json revision) {
  json request = keys.to_json();
  request["revision"] = std::move(revision);
  HttpAnswer answer =
      co_await member.etcd().post("/v3/kv/range", request.dump(), tuning::kProxyIoTimeout);
  co_return answer.status == kHttpOk ? std::move(answer.body) : "";
}

bool agree(const std::string& one, const std::string& other) {
  return !one.empty() && contents_of(one) == contents_of(other);
}

}  // namespace

AnswerCheck::AnswerCheck(LinuxLoop& loop, EtcdPeer self, std::vector<EtcdPeer> others)
    : loop_(loop), members_(std::move(others)), answers_(members_.size() + 1) {
  members_.push_back(std::move(self));
  for (EtcdPeer& member : members_)
    member.etcd().keep_open_up_to(tuning::kEtcdMaxIdleConfirmationConnections);
}

asio::awaitable<bool> AnswerCheck::confirms(const ProxyRules::Request& request,
                                            const std::string& answer) {
  if (members_.size() == 1) co_return true;
  co_return co_await await_task(tasks_, check(request, answer));
}

Task<bool> AnswerCheck::check(const ProxyRules::Request& request, std::string answer) {
  const std::optional<EtcdSwap> swap = EtcdSwap::parse(request.body);
  const std::optional<EtcdRead> keys = swap ? EtcdRead{swap->key} : EtcdRead::parse(request.body);
  if (!keys) co_return false;
  if (swap) {  // Each member has decided it by its own database, so what it has left is compared.
    answer = co_await read(members_.back(), *keys, revision_of(answer));
    if (answer.empty()) co_return false;
  }
  Poll poll{*keys, std::move(answer), Signal(loop_)};
  Scope asking;
  const size_t first = preferred_;
  for (size_t asked = 0; asked < members_.size() && !poll.is_confirmed; ++asked) {
    const size_t member = (first + asked) % members_.size();
    asking.spawn(ask(member, poll));
    // One that answers other polls is only busy, and asking the next would add to etcd's load.
    uint64_t answers = 0;
    do {
      answers = answers_[member];
      co_await poll.answered.wait_for(tuning::kEtcdConfirmationHedgeDelay);
    } while (!poll.is_confirmed && asking.size() > 0 && answers_[member] > answers);
  }
  while (!poll.is_confirmed && asking.size() > 0) co_await poll.answered.wait();
  co_return poll.is_confirmed;
}

Task<> AnswerCheck::ask(size_t member, Poll& poll) {
  const bool agrees = co_await vouches(members_[member], poll.keys, poll.own);
  answers_[member] += agrees;
  if (agrees) preferred_ = member;
  poll.is_confirmed |= agrees;
  poll.answered.notify();
}

Task<bool> AnswerCheck::vouches(EtcdPeer& member, const EtcdRead& keys, const std::string& own) {
  if (EtcdPeer& self = members_.back(); &member != &self) {
    const std::string newest = co_await read(member, keys, 0);
    if (agree(newest, own)) co_return true;
    if (newest.empty()) co_return false;
    // The keys may have changed since. Then this member has taken those changes too.
    const std::string earlier = co_await read(member, keys, revision_of(own));
    const std::string later = co_await read(self, keys, revision_of(newest));
    co_return agree(earlier, own) && agree(later, newest);
  }
  const HttpAnswer list =
      co_await member.etcd().post("/v3/cluster/member/list", "{}", tuning::kProxyIoTimeout);
  json voters = json::parse(list.body, nullptr, /*allow_exceptions=*/false);
  co_return voters.is_object() && voters["members"].size() == 1;
}

}  // namespace tierswap
