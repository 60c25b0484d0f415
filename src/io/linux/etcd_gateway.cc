#include "io/linux/etcd_gateway.h"

#include <google/protobuf/stubs/strutil.h>

#include <nlohmann/json.hpp>

namespace tierswap {
namespace {

using nlohmann::json;

constexpr unsigned kHttpOk = 200;
constexpr Duration kReadTimeout = 1s;
constexpr Duration kLongTimeout = 3s;

std::string to_base64(const std::string& bytes) {
  std::string text;
  google::protobuf::Base64Escape(bytes, &text);
  return text;
}

std::string from_base64(const std::string& text) {
  std::string bytes;
  google::protobuf::Base64Unescape(text, &bytes);
  return bytes;
}

}  // namespace

Result<std::unique_ptr<EtcdGateway>> EtcdGateway::make(LinuxLoop& loop,
                                                       const EtcdOptions& options) {
  if (options.members.empty()) return fail(Code::invalid, "list at least one etcd member");
  auto gateway = std::make_unique<EtcdGateway>();
  gateway->root_ = "/tierswap/" + options.cluster + "/";
  gateway->favourite_ = loop.random() % options.members.size();
  for (const std::string& address : options.members) {
    auto client = HttpsClient::make(loop, address, options.tls);
    if (!client) return fail(client);
    gateway->members_.push_back({address, std::move(*client)});
  }
  return gateway;
}

Task<Result<json>> EtcdGateway::call(std::string method, json request, Kind kind) {
  std::string trouble;
  const size_t first = favourite_;
  for (size_t tried = 0; tried < members_.size(); ++tried) {
    const size_t index = (first + tried) % members_.size();
    const HttpAnswer answer = co_await members_[index].client->post(
        "/v3/" + method, request.dump(), kind == Kind::read ? kReadTimeout : kLongTimeout);
    json reply = json::parse(answer.body, nullptr, /*allow_exceptions=*/false);
    if (answer.status == kHttpOk && reply.is_object()) {
      favourite_ = index;
      co_return Result<json>(std::in_place, std::move(reply));
    }
    favourite_ = (index + 1) % members_.size();
    trouble = "etcd at " + members_[index].address + ": " +
              (reply.is_object() ? reply.value("error", answer.body) : answer.body);
    if (kind == Kind::change && answer.sent) break;
  }
  co_return fail(Code::unreachable, trouble);
}

Task<Result<std::map<std::string, std::string>>> EtcdGateway::range(json request, Kind kind) {
  const Result<json> reply = co_await call("kv/range", std::move(request), kind);
  if (!reply) co_return fail(reply);
  std::map<std::string, std::string> found;
  for (const json& pair : reply->value("kvs", json::array())) {
    found.emplace(from_base64(pair.value("key", "")).erase(0, root_.size()),
                  from_base64(pair.value("value", "")));
  }
  co_return found;
}

Task<Result<KeyValue::Value>> EtcdGateway::get(std::string key) {
  const json request = {{"key", to_base64(root_ + key)}};
  const auto found = co_await range(request, Kind::read);
  if (!found) co_return fail(found);
  co_return found->empty() ? Value() : found->begin()->second;
}

Task<Result<std::map<std::string, std::string>>> EtcdGateway::list(std::string prefix) {
  const std::string first = root_ + prefix;
  return range({{"key", to_base64(first)}, {"range_end", to_base64(first + '\xff')}},
               Kind::long_read);
}

Task<Result<>> EtcdGateway::swap(std::string key, Value expected, Value desired) {
  const std::string full_key = to_base64(root_ + key);
  json test = {{"key", full_key}, {"target", "CREATE"}, {"create_revision", 0}};  // It is absent.
  if (expected) test = {{"key", full_key}, {"target", "VALUE"}, {"value", to_base64(*expected)}};
  json change = {{"request_delete_range", {{"key", full_key}}}};
  if (desired) change = {{"request_put", {{"key", full_key}, {"value", to_base64(*desired)}}}};

  const json request = {{"compare", json::array({test})}, {"success", json::array({change})}};
  const Result<json> reply = co_await call("kv/txn", request, Kind::change);
  if (!reply) co_return fail(reply);
  if (!reply->value("succeeded", false)) co_return fail(Code::conflict, key + " changed meanwhile");
  co_return {};
}

}  // namespace tierswap
