#include "io/linux/etcd_requests.h"

#include <google/protobuf/stubs/strutil.h>

#include <nlohmann/json.hpp>

namespace tierswap {
namespace {

using nlohmann::json;

std::string to_base64(const std::string& bytes) {
  std::string text;
  google::protobuf::Base64Escape(bytes, &text);
  return text;
}

json is_absent(const std::string& key) {
  return {{"key", to_base64(key)}, {"target", "CREATE"}, {"create_revision", 0}};
}

json holds(const std::string& key, const KeyValue::Value& value) {
  if (!value) return is_absent(key);
  return {{"key", to_base64(key)}, {"target", "VALUE"}, {"value", to_base64(*value)}};
}

}  // namespace

KeyValue::Value etcd_bytes_at(const json& message, const std::string& path) {
  const json::json_pointer place(path);
  if (!message.contains(place) || !message[place].is_string()) return {};
  std::string bytes;
  google::protobuf::Base64Unescape(message[place].get<std::string>(), &bytes);
  return bytes;
}

uint64_t etcd_number_at(const json& message, const std::string& path) {
  return std::strtoull(message.value(json::json_pointer(path), "").c_str(), nullptr, 10);
}

json EtcdRead::to_json() const {
  json request = {{"key", to_base64(key)}};
  if (is_prefix) request["range_end"] = to_base64(key + '\xff');
  return request;
}

json EtcdSwap::to_json() const {
  const std::string name = to_base64(key);
  const json test = holds(key, expected);
  json change = {{"request_delete_range", {{"key", name}}}};
  if (desired) change = {{"request_put", {{"key", name}, {"value", to_base64(*desired)}}}};
  return {{"compare", json::array({test})}, {"success", json::array({change})}};
}

json EtcdSwap::to_json_unless(const std::string& veto) const {
  json request = to_json();
  request["compare"].push_back(is_absent(veto));
  return request;
}

json EtcdSwap::to_json_while(const KeyValue::Guard& guard) const {
  json request = to_json();
  request["compare"].push_back(holds(guard.key, guard.value));
  return request;
}

std::optional<EtcdRead> EtcdRead::parse(const std::string& body) {
  const json request = json::parse(body, nullptr, /*allow_exceptions=*/false);
  EtcdRead read{etcd_bytes_at(request, "/key").value_or(""), request.contains("range_end")};
  return read.to_json() == request ? std::optional(std::move(read)) : std::nullopt;
}

std::optional<EtcdSwap> EtcdSwap::parse(const std::string& body) {
  const json request = json::parse(body, nullptr, /*allow_exceptions=*/false);
  EtcdSwap swap{.key = etcd_bytes_at(request, "/compare/0/key").value_or(""),
                .expected = etcd_bytes_at(request, "/compare/0/value"),
                .desired = etcd_bytes_at(request, "/success/0/request_put/value")};
  return swap.to_json() == request ? std::optional(std::move(swap)) : std::nullopt;
}

}  // namespace tierswap
