#include "io/linux/etcd_gateway.h"

#include <nlohmann/json.hpp>

#include "io/linux/authority_key.h"
#include "io/on_worker.h"
#include "io/patience.h"
#include "io/yield_budget.h"

namespace tierswap {
namespace {

using nlohmann::json;

constexpr unsigned kHttpOk = 200;
// An etcd that refuses at once is down, and is not waited for.
constexpr RetryPolicy kSilentEtcdRetry{.delay = 100ms, .timeout = 0s};
constexpr size_t kMaxBytesParsedOnLoop = 128 * kKiB;  // About a millisecond's work.

Task<json> parsed(Loop& loop, std::string text) {
  const bool is_long = text.size() > kMaxBytesParsedOnLoop;
  auto parse = [text = std::move(text)] {
    return json::parse(text, nullptr, /*allow_exceptions=*/false);
  };
  co_return is_long ? co_await on_worker(loop, std::move(parse)) : parse();
}

}  // namespace

Result<std::unique_ptr<EtcdGateway>> EtcdGateway::make(LinuxLoop& loop,
                                                       const EtcdOptions& options) {
  if (options.members.empty()) return fail(Code::invalid, "list at least one etcd member");
  auto gateway = std::make_unique<EtcdGateway>();
  gateway->loop_ = &loop;
  gateway->is_patient_ = options.is_patient;
  gateway->root_ = etcd_root(options.cluster);
  gateway->veto_key_ = options.veto_key;
  gateway->extra_patience_ = options.extra_patience;
  gateway->failover_ = {options.members.size(), loop.random() % options.members.size()};
  for (const std::string& address : options.members) {
    auto client = HttpsClient::make(loop, address, options.tls);
    if (!client) return fail(client);
    gateway->members_.push_back({address, std::move(*client)});
  }
  auto authority = AuthorityKey::open(options.authority);
  if (!authority) return fail(authority);
  gateway->operator_key_ = std::move(*authority);
  return gateway;
}

Task<Result<json>> EtcdGateway::call(std::string method, json request, Kind kind) {
  bool may_have_changed = false;
  if (!is_patient_) co_return co_await ask_members(method, request, kind, may_have_changed);
  for (Patience patience(*loop_, kSilentEtcdRetry);; co_await patience.wait()) {
    Result<json> reply = co_await ask_members(method, request, kind, may_have_changed);
    if (may_have_changed && !reply) co_return reply;
    if (!reply && !has_given_up_ && !patience.is_exhausted()) continue;
    has_given_up_ = !reply;
    co_return reply;
  }
}

Task<Result<json>> EtcdGateway::ask_members(const std::string& method, const json& request,
                                            Kind kind, bool& may_have_changed) {
  std::string last_error;
  const bool waits_long = kind == Kind::change && is_patient_ && !has_given_up_;
  const size_t first = failover_.preferred();
  for (size_t tried = 0; tried < members_.size(); ++tried) {
    const size_t index = (first + tried) % members_.size();
    const Time asked = loop_->now();
    const Duration timeout =
        waits_long ? Patience::kPatienceWithSilence : failover_.timeout(kind, asked);
    const HttpAnswer answer = co_await members_[index].client->post("/v3/" + method, request.dump(),
                                                                    timeout + extra_patience_);
    json reply = co_await parsed(*loop_, answer.body);
    if (answer.status == kHttpOk && reply.is_object()) {
      failover_.note_answer(index, kind, asked, loop_->now());
      co_return Result<json>(std::in_place, std::move(reply));
    }
    failover_.note_failure(index);
    last_error = "etcd at " + members_[index].address + ": " +
                 (reply.is_object() ? reply.value("error", answer.body) : answer.body);
    may_have_changed = kind == Kind::change && answer.sent;
    if (may_have_changed) break;
  }
  co_return fail(Code::unreachable, last_error);
}

Task<Result<std::map<std::string, std::string>>> EtcdGateway::range(EtcdRead read) {
  Result<json> reply = co_await call(EtcdRead::kMethod, read.to_json(),
                                     read.is_prefix ? Kind::long_read : Kind::read);
  if (!reply) co_return fail(reply);
  std::map<std::string, std::string> found;
  YieldBudget budget(*loop_);
  for (const json& pair : (*reply)["kvs"]) {
    co_await budget.step();
    found.emplace(etcd_bytes_at(pair, "/key").value_or("").erase(0, root_.size()),
                  etcd_bytes_at(pair, "/value").value_or(""));
  }
  co_return found;
}

Task<Result<KeyValue::Value>> EtcdGateway::get(std::string key) {
  const auto found = co_await range({.key = root_ + key});
  if (!found) co_return fail(found);
  co_return found->empty() ? Value() : found->begin()->second;
}

Task<Result<std::map<std::string, std::string>>> EtcdGateway::list(std::string prefix) {
  return range({.key = root_ + prefix, .is_prefix = true});
}

Task<Result<>> EtcdGateway::swap(std::string key, Value expected, Value desired) {
  const EtcdSwap request{root_ + key, std::move(expected), std::move(desired)};
  json body = veto_key_.empty() ? request.to_json() : request.to_json_unless(root_ + veto_key_);
  return transact(std::move(key), std::move(body));
}

Task<Result<>> EtcdGateway::swap_while(Guard guard, std::string key, Value expected,
                                       Value desired) {
  const EtcdSwap request{root_ + key, std::move(expected), std::move(desired)};
  return transact(std::move(key), request.to_json_while({root_ + guard.key, guard.value}));
}

Task<Result<>> EtcdGateway::transact(std::string key, json request) {
  const Result<json> reply = co_await call(EtcdSwap::kMethod, std::move(request), Kind::change);
  if (!reply) co_return fail(reply);
  if (!reply->value("succeeded", false)) co_return fail(Code::conflict, key + " changed meanwhile");
  co_return {};
}

}  // namespace tierswap
