#include "registry/record_json.h"

#include <fmt/core.h>
#include <google/protobuf/util/json_util.h>
#include <spdlog/spdlog.h>

#include <mutex>
#include <nlohmann/json.hpp>

#include "base/versions.h"

namespace tierswap {
namespace {

using google::protobuf::Descriptor;
using Json = nlohmann::json;

constexpr const char* kVersion = "version";
constexpr const char* kMinVersion = "min_version";
// Printing JSON recurses, and a record may come from a node that has been broken into.
constexpr int kMaxDepth = 16;

// Null unless the text is a JSON object.
Json parse_object(const std::string& text) {
  bool too_deep = false;
  const auto check_depth = [&](int depth, Json::parse_event_t /*event*/, Json& /*value*/) {
    too_deep = too_deep || depth > kMaxDepth;
    return !too_deep;
  };
  Json parsed = Json::parse(text, check_depth, /*allow_exceptions=*/false);
  return parsed.is_object() && !too_deep ? parsed : Json();
}

uint64_t version_in(const Json& record, const char* field) {
  const auto found = record.find(field);
  return found != record.end() && found->is_number_unsigned() ? found->get<uint64_t>() : 1;
}

Result<> check_version(const std::string& key, const Json& record) {
  const uint64_t needed = version_in(record, kMinVersion);
  if (needed <= kRegistryVersion) return {};
  const std::string message = fmt::format(
      "etcd's key {} needs registry version {}, and this build has version {}; "
      "upgrade tierswap on this machine",
      key, needed, kRegistryVersion);
  // It is logged here because most callers retry silently, as they would while etcd is down.
  static std::once_flag logged;
  std::call_once(logged, [&] { spdlog::error("{}", message); });
  return fail(Code::invalid, message);
}

void keep_unknown_fields(const Descriptor& type, const Json& from, Json& to) {
  if (!from.is_object()) return;
  for (const auto& [name, value] : from.items()) {
    const auto* field = type.FindFieldByName(name);
    if (!field) field = type.FindFieldByCamelcaseName(name);
    if (!field) {
      to[name] = value;
    } else if (field->message_type() && !field->is_repeated() && to.contains(name)) {
      keep_unknown_fields(*field->message_type(), value, to[name]);
    }
  }
}

}  // namespace

Result<> parse_record(const std::string& key, const std::string& json,
                      google::protobuf::Message& record) {
  const Json object = parse_object(json);
  if (const Result<> known = check_version(key, object); !known) return known;
  google::protobuf::util::JsonParseOptions options;
  options.ignore_unknown_fields = true;
  if (object.is_object() && JsonStringToMessage(json, &record, options).ok()) return {};
  return fail(Code::corrupt, fmt::format("etcd's key {} is damaged", key));
}

Result<KeyValue::Value> to_json(const std::string& key, const google::protobuf::Message& record,
                                const KeyValue::Value& present) {
  const Json before = present ? parse_object(*present) : Json();
  if (const Result<> known = check_version(key, before); !known) return fail(known);

  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  std::string fields;
  ensure(MessageToJsonString(record, &fields, options).ok(), "a record can be written as JSON");
  Json after = Json::parse(fields);
  keep_unknown_fields(*record.GetDescriptor(), before, after);
  after[kVersion] = std::max<uint64_t>(kRegistryVersion, version_in(before, kVersion));
  after[kMinVersion] = std::max<uint64_t>(kOldestRegistryReader, version_in(before, kMinVersion));
  return after.dump();
}

}  // namespace tierswap
