#include "etcd/answer_check.h"

#include <nlohmann/json.hpp>

#include "etcd/await_task.h"
#include "etcd/tuning.h"

namespace tierswap {
namespace {

namespace asio = boost::asio;
using nlohmann::json;

constexpr unsigned kHttpOk = 200;
constexpr unsigned kHttpUnavailable = 503;

// An answer opens with a flat header, which names the member. The rest is the same text on each,
// and is not parsed, since a list of all VMs would hold up every other request.
std::string_view contents_of(std::string_view answer) {
  return answer.substr(answer.find('}') + 1);
}

json object_in(const std::string& text) {
  json parsed = json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!parsed.is_object()) return json::object();
  return parsed;
}

uint64_t revision_of(const std::string& answer) {
  return etcd_number_at(object_in(answer.substr(0, answer.find('}') + 1) + '}'),
                        "/header/revision");
}

ValueDigest digest_in(const json& pair, uint64_t revision) {
  return ValueDigest::of(revision, etcd_bytes_at(pair, "/key").value_or(""),
                         etcd_bytes_at(pair, "/value").value_or(""));
}

// etcd refuses an empty key, and with it the other reads of its batch.
std::optional<EtcdRead> read_in(const ProxyRules::Request& request) {
  if (!request.path.ends_with(EtcdRead::kMethod)) return {};
  std::optional<EtcdRead> keys = EtcdRead::parse(request.body);
  return keys && !keys->key.empty() ? keys : std::nullopt;
}

bool agree(const std::string& one, const std::string& other) {
  return !one.empty() && contents_of(one) == contents_of(other);
}

}  // namespace

AnswerCheck::AnswerCheck(LinuxLoop& loop, KnownValues& known, EtcdPeer self,
                         std::vector<EtcdPeer> others)
    : loop_(loop),
      known_(known),
      members_(std::move(others)),
      self_(members_.size()),
      answers_(members_.size() + 1) {
  members_.push_back(std::move(self));
  for (EtcdPeer& member : members_) {
    member.etcd().keep_open_up_to(tuning::kEtcdMaxIdleConfirmationConnections);
    readers_.emplace_back(loop, [&etcd = member.etcd()](std::string path, std::string json) {
      return etcd.post(std::move(path), std::move(json), tuning::kProxyIoTimeout);
    });
  }
}

asio::awaitable<std::optional<HttpAnswer>> AnswerCheck::read_own(
    const ProxyRules::Request& request) {
  std::optional<EtcdRead> keys = read_in(request);
  if (!keys) co_return std::nullopt;
  HttpAnswer answer;
  co_await await_task(tasks_, read_into(std::move(*keys), answer));
  co_return answer;
}

Task<bool> AnswerCheck::read_into(EtcdRead keys, HttpAnswer& answer) {
  answer = co_await readers_[self_].read(keys, 0);
  if (answer.status == 0) answer.status = kHttpUnavailable;
  co_return true;
}

// The answer is empty after a failure.
Task<std::string> AnswerCheck::read(size_t member, const EtcdRead& keys, uint64_t revision) {
  HttpAnswer answer = co_await readers_[member].read(keys, revision);
  co_return answer.status == kHttpOk ? std::move(answer.body) : "";
}

asio::awaitable<bool> AnswerCheck::confirms(const ProxyRules::Request& request,
                                            const std::string& answer) {
  co_return co_await await_task(tasks_, check(request, answer));
}

Task<bool> AnswerCheck::check(const ProxyRules::Request& request, std::string answer) {
  Poll poll{{}, std::move(answer), Signal(loop_)};
  const json asked = object_in(request.body);
  if (const KeyValue::Value key = etcd_bytes_at(asked, "/compare/0/key")) {
    poll.keys = {*key};
    const uint64_t revision = revision_of(poll.own);
    const bool has_succeeded = object_in(poll.own).value("succeeded", false);
    if (has_succeeded) poll.guard = etcd_bytes_at(asked, "/compare/1/key");
    if (const auto put = "/success/0/request_put"_json_pointer;
        has_succeeded && asked.contains(put))
      poll.swapped = digest_in(asked[put], revision);
    // Each member has decided it by its own database, so what it has left is compared.
    if (members_.size() > 1 || !has_succeeded) poll.own = co_await read(self_, poll.keys, revision);
    if (poll.own.empty()) co_return false;
  } else if (const std::optional<EtcdRead> keys = read_in(request)) {
    poll.keys = *keys;
  } else {
    co_return true;  // An operator's other calls of etcd, such as for its list of members.
  }
  Scope asking;
  const size_t first = preferred_;
  for (size_t asked = 0; asked < members_.size() && !poll.is_confirmed; ++asked) {
    const size_t member = (first + asked) % members_.size();
    asking.spawn(ask(member, poll));
    // One that answers other polls is only busy, and asking the next would add to etcd's load.
    // A sole member may have answered already, and nothing would then end the wait.
    for (bool is_busy = true; is_busy && !poll.is_confirmed && asking.size() > 0;) {
      const uint64_t answers = answers_[member];
      co_await poll.answered.wait_for(tuning::kEtcdConfirmationHedgeDelay);
      is_busy = answers_[member] > answers;
    }
  }
  while (!poll.is_confirmed && asking.size() > 0) co_await poll.answered.wait();
  co_return poll.is_confirmed;
}

Task<> AnswerCheck::ask(size_t member, Poll& poll) {
  const bool is_self = member == self_;
  const bool agrees =
      co_await (is_self ? vouches_alone(poll) : vouches(member, poll.keys, poll.own));
  answers_[member] += agrees;
  if (agrees) preferred_ = member;
  poll.is_confirmed |= agrees;
  poll.answered.notify();
}

Task<bool> AnswerCheck::vouches(size_t member, const EtcdRead& keys, const std::string& own) {
  const std::string newest = co_await read(member, keys, 0);
  if (agree(newest, own)) co_return true;
  if (newest.empty()) co_return false;
  // The keys may have changed since. Then this member has taken those changes too.
  const std::string earlier = co_await read(member, keys, revision_of(own));
  const std::string later = co_await read(self_, keys, revision_of(newest));
  co_return agree(earlier, own) && agree(later, newest);
}

Task<bool> AnswerCheck::vouches_alone(const Poll& poll) {
  EtcdPeer& self = members_[self_];
  if (members_.size() > 1) {
    const HttpAnswer list =
        co_await self.etcd().post("/v3/cluster/member/list", "{}", tuning::kProxyIoTimeout);
    if (object_in(list.body)["members"].size() != 1) co_return false;
  }
  if (poll.guard) {
    std::string tested = co_await read(self_, {*poll.guard}, revision_of(poll.own));
    if (!co_await has_known_values(std::move(tested))) co_return false;
  }
  if (poll.swapped) known_.add_swapped(*poll.swapped);
  co_return co_await has_known_values(poll.own);
}

Task<bool> AnswerCheck::has_known_values(std::string answer) {
  json reply = object_in(answer);
  if (reply.empty()) co_return false;
  std::vector<ValueDigest> unknown;
  for (const json& pair : reply["kvs"])
    unknown.push_back(digest_in(pair, etcd_number_at(pair, "/mod_revision")));
  const Time began = loop_.now();
  for (Retry retry(loop_, tuning::kEtcdUnknownValueRetry);; co_await retry.wait()) {
    std::erase_if(unknown, [this](ValueDigest value) { return known_.contains(value); });
    if (unknown.empty() || retry.is_exhausted()) co_return unknown.empty();
    if (loop_.now() - began >= tuning::kEtcdUnknownValueGrace) known_.needs_check = true;
  }
}

}  // namespace tierswap
