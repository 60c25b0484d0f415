#include "api/resources.h"

#include <fmt/core.h>

#include <charconv>
#include <nlohmann/json.hpp>
#include <regex>

#include "base/limits.h"
#include "registry/names.h"

namespace tierswap {

std::string nbd_uri(const std::string& vm, const std::string& socket) {
  std::string uri = "nbd+unix:///" + vm + "?socket=";
  for (const unsigned char c : socket) {
    const bool plain = std::isalnum(c) || std::string_view("/._-~").contains(static_cast<char>(c));
    uri += plain ? std::string(1, static_cast<char>(c)) : fmt::format("%{:02X}", c);
  }
  return uri;
}

// A guest's waits overlap when it has several processors, or several reads under way.
double recent_stall(const pb::VmStatus& vm) {
  return std::min(1.0, seconds(Duration(vm.recent_wait_ns())) / seconds(kStallWindow));
}

double mean_stall(const pb::ShardStatus& shard) {
  double total = 0;
  double guests = 0;
  for (const pb::VmStatus& vm : shard.vms()) {
    if (!vm.in_use()) continue;
    ++guests;
    total += recent_stall(vm);
  }
  return guests == 0 ? 0 : total / guests;
}

bool is_thrashing(const pb::VmStatus& vm) {
  return vm.stall_cause() == pb::MEMORY || vm.stall_cause() == pb::LOCAL_NVM;
}

namespace api {
namespace {

struct ErrorKind {
  Code code;
  std::string_view name;
  unsigned status;
};

constexpr ErrorKind kForbidden{Code::invalid, "forbidden", 403};
constexpr ErrorKind kUnavailable{Code::unreachable, "unavailable", 503};
constexpr std::array kErrorKinds = {ErrorKind{Code::invalid, "invalid", 400},
                                    ErrorKind{Code::not_found, "not_found", 404},
                                    ErrorKind{Code::conflict, "conflict", 409},
                                    ErrorKind{Code::fenced, "overtaken", 409},
                                    ErrorKind{Code::over_quota, "over_quota", 409},
                                    ErrorKind{Code::no_space, "no_space", 507},
                                    ErrorKind{Code::io, "io", 500},
                                    kForbidden};

ErrorKind find_kind(const auto& wanted, auto field) {
  const auto found = std::ranges::find(kErrorKinds, wanted, field);
  return found == kErrorKinds.end() ? kUnavailable : *found;
}

HttpAnswer error_answer(const ErrorKind& kind, const std::string& message) {
  return answer(kind.status, {{"error", kind.name}, {"message", message}});
}

const char* throttle_name(pb::Throttle throttle) {
  if (throttle == pb::NOT_THROTTLED) return "";
  return throttle == pb::SWAP_RATE ? "swap_rate" : "write_budget";
}

std::string text_in(const Json& object, const char* field) {
  return object.contains(field) && object[field].is_string() ? object[field].get<std::string>()
                                                             : "";
}

}  // namespace

std::string format_id(uint64_t id) { return fmt::format("{:016x}", id); }

Result<uint64_t> parse_id(std::string_view digits) {
  uint64_t id = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), id, 16);
  if (end == digits.end() && error == std::errc() && id != 0) return id;
  return fail(Code::invalid, "`id` must be the 16 hexadecimal digits of a VM's id");
}

Result<std::string> parse_uuid(std::string text) {
  constexpr size_t kLength = 36;
  static const std::regex kUuid("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
  for (char& digit : text) digit = static_cast<char>(std::tolower(static_cast<uint8_t>(digit)));
  if (text.size() == kLength && std::regex_match(text, kUuid)) return text;
  return fail(Code::invalid,
              "name the guest by a UUID, such as 3dd750ce-0910-44d0-9493-525c0be4e600");
}

Json limits_json(const pb::VmLimits& limits) {
  Json json = Json::object();
  if (limits.quota_bytes() > 0) json["quota_bytes"] = limits.quota_bytes();
  if (limits.resident_bytes() > 0) json["resident_limit_bytes"] = limits.resident_bytes();
  if (limits.minimum_bytes() > 0) json["resident_min_bytes"] = limits.minimum_bytes();
  if (limits.maximum_bytes() > 0) json["resident_max_bytes"] = limits.maximum_bytes();
  if (limits.has_unpage()) json["unpage"] = limits.unpage();
  if (limits.weight() > 0) json["weight"] = limits.weight();
  if (limits.has_swap_rate_bytes()) json["swap_rate_bytes"] = limits.swap_rate_bytes();
  return json;
}

Json vm_json(const pb::VmStatus& vm) {
  return {{"name", vm.spec().name()},
          {"id", format_id(vm.spec().id())},
          {"host", host_name(vm.spec().owner())},
          {"in_use", vm.in_use()},
          {"stall", recent_stall(vm)},
          {"size_bytes", vm.spec().size_bytes()},
          {"quota_bytes", vm.spec().quota_bytes()},
          {"swap_rate_bytes", vm.spec().swap_rate_bytes()},
          {"throttled_by", throttle_name(vm.throttled_by())},
          {"thrashing", is_thrashing(vm)},
          {"resident_limit_bytes", vm.resident_limit_bytes()},
          {"resident_min_bytes", vm.memory().minimum_bytes()},
          {"resident_max_bytes", vm.memory().maximum_bytes()},
          {"weight", vm.memory().weight()},
          {"resident_bytes", vm.memory().held_bytes()},
          {"working_set_bytes", vm.memory().working_set_bytes()},
          {"streamed_bytes", vm.memory().streamed_bytes()},
          {"spilled_bytes", vm.memory().spilled_bytes()},
          {"huge_bytes", vm.memory().huge_bytes()},
          {"why_no_huge_pages", vm.memory().why_no_huge_pages()},
          {"used_bytes", (vm.local_pages() + vm.pool_pages()) * kPageSize},
          {"dram_bytes", vm.dram_pages() * kPageSize},
          {"local_bytes", vm.local_pages() * kPageSize},
          {"pool_bytes", vm.pool_pages() * kPageSize},
          {"unconfirmed_bytes", 0},  // Clients of release 0.1.0 read it.
          {"uri", vm.has_sockets() ? nbd_uri(vm.spec().name(), vm.sockets().nbd()) : ""},
          {"nbd_socket", vm.sockets().nbd()},
          {"memory_socket", vm.sockets().memory()}};
}

Json host_json(uint32_t id, const pb::HostStatus& host) {
  std::string waiting_for;
  uint64_t vms = 0;
  uint64_t guests = 0;
  uint64_t quota_bytes = 0;
  uint64_t used_pages = 0;
  double worst_stall = 0;
  const pb::ShardStatus& shard = host.shard();
  if (!shard.serving()) waiting_for = shard.waiting_for();
  for (const pb::VmStatus& vm : shard.vms()) {
    ++vms;
    quota_bytes += vm.spec().quota_bytes();
    used_pages += vm.local_pages() + vm.pool_pages();
    if (!vm.in_use()) continue;
    ++guests;
    worst_stall = std::max(worst_stall, recent_stall(vm));
  }
  return {{"name", host_name(id)},
          {"serving", host.shard().serving()},
          {"waiting_for", waiting_for},
          {"disk_fault", shard.disk_fault()},
          {"draining", host.draining()},
          {"vms", vms},
          {"vms_in_use", guests},
          {"quota_bytes", quota_bytes},
          {"used_bytes", used_pages * kPageSize},
          {"room_bytes", host.room_bytes()},
          {"write_budget_bytes", shard.write_budget_bytes()},
          {"memory_capacity_bytes", shard.memory().capacity_bytes()},
          {"memory_promised_bytes", shard.memory().promised_bytes()},
          {"memory_entitled_bytes", shard.memory().entitled_bytes()},
          {"memory_cap_bytes", shard.memory().cap_bytes()},
          {"memory_budget_bytes", shard.memory().budget_bytes()},
          {"memory_held_bytes", shard.memory().held_bytes()},
          {"memory_owed_bytes", shard.memory().owed_bytes()},
          {"memory_spare_bytes", shard.memory().spare_bytes()},
          {"mean_stall", mean_stall(shard)},
          {"worst_stall", worst_stall}};
}

// A message may quote what the caller sent, which need not be UTF-8.
HttpAnswer answer(unsigned status, const Json& body) {
  return {.status = status,
          .body = body.dump(2, ' ', false, Json::error_handler_t::replace) + "\n"};
}

HttpAnswer error_answer(const Error& error) {
  return error_answer(find_kind(error.code, &ErrorKind::code), error.message);
}

HttpAnswer forbidden_answer(const std::string& message) {
  return error_answer(kForbidden, message);
}

Result<Json> outcome(const HttpAnswer& answer) {
  if (answer.status == 0) return fail(Code::unreachable, answer.body);
  Json body = Json::parse(answer.body, nullptr, false);
  if (!body.is_object()) return fail(Code::unreachable, "its answer is not a JSON object");
  if (answer.status / 100 == 2) return body;
  return fail(find_kind(std::string_view(text_in(body, "error")), &ErrorKind::name).code,
              text_in(body, "message"));
}

}  // namespace api
}  // namespace tierswap
