#include "host/daemon/host_api.h"

#include <fmt/core.h>

#include <charconv>
#include <nlohmann/json.hpp>
#include <ranges>

#include "base/deferred.h"
#include "host/daemon/guest_limits.h"
#include "host/daemon/tuning.h"
#include "registry/names.h"

namespace tierswap {
namespace {

// Libraries percent-encode the mark in a transient VM's name, and may encode any other character.
Result<std::string> vm_name_in(std::string_view part) {
  std::string name;
  while (!part.empty() && part[0] != '/') {
    auto next = static_cast<uint8_t>(part[0]);
    const size_t length = next == '%' ? 3 : 1;
    if (part.size() < length) break;
    const char* end = part.data() + length;
    if (next == '%' && std::from_chars(&part[1], end, next, 16).ptr != end) break;
    name += static_cast<char>(next);
    part.remove_prefix(length);
  }
  if (part.empty() && !name.empty()) return name;
  return fail(Code::invalid, "the path must end with a VM's name");
}

Task<> carry_out(Task<Result<api::Json>> request, Promise<Result<api::Json>> answer) {
  answer.set(co_await request);
}

api::Json preset_json(const std::string& uuid, const pb::GuestPreset& preset) {
  api::Json json = {{"uuid", uuid}, {"paged", !preset.is_opted_out()}};
  json.update(api::limits_json(preset.limits()));
  return json;
}

}  // namespace

using api::Json;

// The fields of a request's body and the parameters of its query. Reading one takes it, and one
// that nobody takes is an error, since ignoring a misspelt `id` or limit could do harm.
class HostApi::Arguments {
 public:
  Arguments(std::string_view query, const std::string& body, RequestTime implied)
      : fields_(body.empty() ? Json::object() : Json::parse(body, nullptr, false)),
        implied_(implied) {
    for (const auto part : std::views::split(query, '&')) {
      const std::string_view pair(part);
      const size_t equals = std::min(pair.find('='), pair.size());
      parameters_.emplace(pair.substr(0, equals), pair.substr(std::min(equals + 1, pair.size())));
    }
    if (fields_.is_object()) return;
    fields_ = Json::object();
    refuse("the body must be a JSON object");
  }

  std::string text(const char* field) {
    const Json value = take(field);
    if (!value.is_string()) refuse(fmt::format("`{}` must be a string", field));
    return value.is_string() ? value.get<std::string>() : "";
  }

  std::optional<bool> flag(const char* field) {
    const Json value = take(field);
    if (value.is_boolean()) return value.get<bool>();
    if (!value.is_null()) refuse(fmt::format("`{}` must be true or false", field));
    return std::nullopt;
  }

  std::optional<uint64_t> bytes_or_zero(const char* field) {
    const Json value = take(field);
    if (value.is_number_unsigned()) return value.get<uint64_t>();
    if (!value.is_null()) refuse(fmt::format("`{}` must be a size in bytes, or zero", field));
    return std::nullopt;
  }

  // Zero if it is absent.
  uint64_t bytes(const char* field) {
    const Json value = take(field);
    if (value.is_number_unsigned() && value != 0) return value.get<uint64_t>();
    if (!value.is_null()) refuse(fmt::format("`{}` must be a size in bytes, above zero", field));
    return 0;
  }

  // Likewise.
  double number(const char* field) {
    const Json value = take(field);
    if (value.is_number() && value > 0) return value.get<double>();
    if (!value.is_null()) refuse(fmt::format("`{}` must be a number above zero", field));
    return 0;
  }

  // Those that only a paged guest has, and the swap rate.
  pb::VmLimits limits() {
    pb::VmLimits limits;
    limits.set_resident_bytes(bytes("resident_limit_bytes"));
    limits.set_minimum_bytes(bytes("resident_min_bytes"));
    limits.set_maximum_bytes(bytes("resident_max_bytes"));
    limits.set_weight(number("weight"));
    if (const auto rate = bytes_or_zero("swap_rate_bytes")) limits.set_swap_rate_bytes(*rate);
    return limits;
  }

  // Zero if it is absent.
  uint64_t id() {
    const auto given = parameters_.extract("id");
    const Result<uint64_t> id = given ? api::parse_id(given.mapped()) : 0;
    if (!id) refuse(id.error().message);
    return id.value_or(0);
  }

  RequestTime sent() {
    const auto given = parameters_.extract("ticket");
    if (!given) return implied_;
    const Result<uint64_t> number = api::parse_id(given.mapped());
    if (!number) refuse("`ticket` must be one that `GET /v1/host` has given");
    return {Time(Duration(number.value_or(0))), implied_.arrival};
  }

  bool force() {
    const auto given = parameters_.extract("force");
    const std::string value = given ? given.mapped() : "false";
    if (value != "true" && value != "false") refuse("`force` must be true or false");
    return value == "true";
  }

  // Call it after taking all that the request may have.
  Result<> check() {
    if (!fields_.empty())
      refuse(fmt::format("this request has no field `{}`", fields_.begin().key()));
    if (!parameters_.empty())
      refuse(fmt::format("this request has no parameter `{}`", parameters_.begin()->first));
    return first_error_;
  }

 private:
  Json take(const char* field) {
    Json value = std::move(fields_[field]);
    fields_.erase(field);
    return value;
  }

  void refuse(std::string why) {
    if (first_error_) first_error_ = fail(Code::invalid, std::move(why));
  }

  Json fields_;
  RequestTime implied_;  // Without a ticket.
  std::multimap<std::string, std::string> parameters_;
  Result<> first_error_;
};

Task<HttpAnswer> HostApi::handle(HttpRequest request) {
  if (!control_.may_manage(request.caller)) {
    co_return api::forbidden_answer(
        fmt::format("the key of {} may not manage {}", request.caller, host_name(host_)));
  }
  const size_t mark = request.target.find('?');
  const std::string query = mark == std::string::npos ? "" : request.target.substr(mark + 1);
  const Time now = control_.now();
  const RequestTime implied{std::min(now, request.quiet_since + tuning::kImpliedTicketDelay), now};
  const Promise<Result<Json>> answer;
  const TimerId timeout = loop_.at(now + tuning::kApiAnswerTimeout, [answer, host = host_] {
    answer.set(fail(
        Code::unreachable,
        host_name(host) +
            " has not finished this yet, and still may; see whether `tierswap status` is healthy"));
  });
  const Deferred cancel_timeout([&] { loop_.cancel(timeout); });
  requests_.spawn(carry_out(route(request.method, request.target.substr(0, mark),
                                  Arguments(query, request.body, implied)),
                            answer));
  const Result<Json> result = co_await answer.future();
  if (!result) co_return api::error_answer(result.error());
  co_return api::answer(request.method == "POST" ? 201 : 200, *result);
}

// An unknown path is `invalid`, so that `not_found` always means that there is no such VM or
// preset.
Task<Result<Json>> HostApi::route(std::string method, std::string path, Arguments arguments) {
  const std::string call = method + " " + path;
  if (call == "GET /") co_return Json{{"versions", {"v1"}}};
  if (call == "GET /v1/host") co_return co_await show_host(std::move(arguments));
  if (call == "PATCH /v1/host") co_return co_await set_host(std::move(arguments));
  if (call == "GET /v1/advice") co_return co_await give_advice(std::move(arguments));
  if (call == "GET /v1/vms") co_return co_await list_vms(std::move(arguments));
  if (call == "POST /v1/vms") co_return co_await add_vm(std::move(arguments));
  if (constexpr std::string_view kVms = "/v1/vms/"; path.starts_with(kVms)) {
    const Result<std::string> name = vm_name_in(std::string_view(path).substr(kVms.size()));
    if (!name) co_return fail(name);
    if (method == "GET") co_return co_await show_vm(*name, std::move(arguments));
    if (method == "PATCH") co_return co_await set_vm(*name, std::move(arguments));
    if (method == "DELETE") co_return co_await remove_vm(*name, std::move(arguments));
  }
  if (call == "GET /v1/guests") co_return co_await list_guests(std::move(arguments));
  if (call == "GET /v1/presets") co_return list_presets(std::move(arguments));
  if (constexpr std::string_view kPresets = "/v1/presets/"; path.starts_with(kPresets)) {
    const Result<std::string> uuid = api::parse_uuid(path.substr(kPresets.size()));
    if (!uuid) co_return fail(uuid);
    if (method == "GET") co_return show_preset(*uuid, std::move(arguments));
    if (method == "PUT") co_return co_await put_preset(*uuid, std::move(arguments));
    if (method == "DELETE") co_return co_await remove_preset(*uuid, std::move(arguments));
  }
  co_return fail(Code::invalid, fmt::format("this host's API has no {}", call));
}

Task<Result<Json>> HostApi::show_host(Arguments arguments) {
  if (const Result<> valid = arguments.check(); !valid) co_return fail(valid);
  Json host = api::host_json(host_, co_await control_.status());
  host["ticket"] = api::format_id(control_.now().time_since_epoch().count());
  co_return host;
}

Task<Result<Json>> HostApi::set_host(Arguments arguments) {
  const std::optional<bool> draining = arguments.flag("draining");
  const std::optional<uint64_t> cap = arguments.bytes_or_zero("memory_cap_bytes");
  const RequestTime sent = arguments.sent();
  Result<> done = arguments.check();
  if (done && !draining && !cap)
    done = fail(Code::invalid, "give `draining` or `memory_cap_bytes`");
  if (done) done = control_.take_turn({}, sent);
  if (done && cap) done = control_.set_memory_cap(*cap);
  if (done && draining) done = co_await control_.set_draining(*draining);
  if (!done) co_return fail(done);
  co_return Json::object();
}

Task<Result<Json>> HostApi::give_advice(Arguments arguments) {
  if (const Result<> valid = arguments.check(); !valid) co_return fail(valid);
  const Result<HostStatuses> loads = co_await poll_loads_();
  if (!loads) co_return fail(loads);
  co_return advice_json(advise(*loads));
}

// Never a part of the list, which a scheduler would take for the loss of the other VMs.
Task<Result<Json>> HostApi::list_vms(Arguments arguments) {
  if (const Result<> valid = arguments.check(); !valid) co_return fail(valid);
  const pb::HostStatus now = co_await control_.status();
  if (const Result<> serving = control_.check_serving(now); !serving) co_return fail(serving);
  Json vms = Json::array();
  for (const pb::VmStatus& vm : now.shard().vms()) vms.push_back(api::vm_json(vm));
  co_return Json{{"vms", std::move(vms)}};
}

Task<Result<Json>> HostApi::show_vm(std::string name, Arguments arguments) {
  const Result<Json> list = co_await list_vms(std::move(arguments));
  if (!list) co_return list;
  for (const Json& vm : list->at("vms")) {
    if (vm.at("name") == name) co_return vm;
  }
  co_return fail(Code::not_found, fmt::format("{} has no VM named {}", host_name(host_), name));
}

Task<Result<Json>> HostApi::add_vm(Arguments arguments) {
  pb::Request request;
  pb::VmSpec& spec = *request.mutable_add_vm();
  spec.set_name(arguments.text("name"));
  spec.set_size_bytes(arguments.bytes("size_bytes"));
  spec.set_quota_bytes(arguments.bytes("quota_bytes"));
  const RequestTime sent = arguments.sent();
  if (const Result<> valid = arguments.check(); !valid) co_return fail(valid);
  if (const Result<> plain = check_vm_name(spec.name()); !plain) co_return fail(plain);
  const Result<pb::Reply> reply = co_await control_.change(request, sent);
  if (!reply) co_return fail(reply);
  pb::VmStatus vm;
  *vm.mutable_sockets() = reply->vm_sockets();
  *vm.mutable_spec() = spec;
  vm.mutable_spec()->set_id(vm.sockets().vm_id());
  vm.mutable_spec()->set_owner(host_);
  co_return api::vm_json(vm);
}

Task<Result<Json>> HostApi::set_vm(std::string name, Arguments arguments) {
  pb::Request request;
  pb::VmLimits& limits = *request.mutable_set_vm() = arguments.limits();
  limits.set_name(name);
  limits.set_id(arguments.id());
  limits.set_quota_bytes(arguments.bytes("quota_bytes"));
  if (const auto unpage = arguments.flag("unpage")) limits.set_unpage(*unpage);
  const RequestTime sent = arguments.sent();
  if (const Result<> valid = arguments.check(); !valid) co_return fail(valid);
  const Result<pb::Reply> reply = co_await control_.change(request, sent);
  if (!reply) co_return fail(reply);
  co_return Json::object();
}

Task<Result<Json>> HostApi::remove_vm(std::string name, Arguments arguments) {
  pb::Request request;
  request.mutable_remove_vm()->set_name(name);
  request.mutable_remove_vm()->set_id(arguments.id());
  request.mutable_remove_vm()->set_force(arguments.force());
  const RequestTime sent = arguments.sent();
  if (const Result<> valid = arguments.check(); !valid) co_return fail(valid);
  const Result<pb::Reply> reply = co_await control_.change(request, sent);
  if (!reply) co_return fail(reply);
  co_return Json{{"discarded_bytes", reply->vm_removed().stored_bytes()},
                 {"user", reply->vm_removed().user()}};
}

Task<Result<Json>> HostApi::list_guests(Arguments arguments) {
  if (const Result<> valid = arguments.check(); !valid) co_return fail(valid);
  const Result<std::vector<Qemu>> qemus = co_await control_.census().take();
  if (!qemus) co_return fail(qemus);
  const pb::HostStatus now = co_await control_.status();
  if (const Result<> serving = control_.check_serving(now); !serving) co_return fail(serving);
  Json guests = Json::array();
  uint64_t total_bytes = 0;
  for (const Qemu& qemu : *qemus) {
    const Accounting seen = account_for(qemu, now.shard());
    total_bytes += seen.unpaged_bytes;
    guests.push_back({{"name", qemu.name},
                      {"uuid", qemu.uuid},
                      {"host", host_name(host_)},
                      {"pid", qemu.pid},
                      {"vm", seen.vm},
                      {"ram_bytes", qemu.ram_bytes},
                      {"unpaged_bytes", seen.unpaged_bytes},
                      {"why_unpaged", seen.why_unpaged}});
  }
  co_return Json{{"unpaged_bytes", total_bytes}, {"guests", std::move(guests)}};
}

Result<Json> HostApi::list_presets(Arguments arguments) {
  if (const Result<> valid = arguments.check(); !valid) return fail(valid);
  const Result<std::vector<std::string>> uuids = control_.presets().uuids();
  if (!uuids) return fail(uuids);
  Json presets = Json::array();
  for (const std::string& uuid : *uuids) {
    const Result<pb::GuestPreset> preset = control_.presets().find(uuid);
    if (!preset) return fail(preset);
    presets.push_back(preset_json(uuid, *preset));
  }
  return Json{{"presets", std::move(presets)}};
}

Result<Json> HostApi::show_preset(const std::string& uuid, Arguments arguments) {
  if (const Result<> valid = arguments.check(); !valid) return fail(valid);
  const Result<pb::GuestPreset> preset = control_.presets().find(uuid);
  if (!preset) return fail(preset);
  return preset_json(uuid, *preset);
}

// The guest's size is not known yet, so its start may still find that the limits do not fit.
Task<Result<Json>> HostApi::put_preset(std::string uuid, Arguments arguments) {
  pb::GuestPreset preset;
  preset.set_is_opted_out(!arguments.flag("paged").value_or(true));
  const pb::VmLimits& limits = *preset.mutable_limits() = arguments.limits();
  const RequestTime sent = arguments.sent();
  Result<> done = arguments.check();
  if (done && preset.is_opted_out() && limits.ByteSizeLong() > 0)
    done = fail(Code::invalid, "a guest that is not paged can have no limits");
  if (done) done = check_swap_rate(limits.swap_rate_bytes());
  if (done) done = check_consistent(limits);
  if (done) done = control_.take_turn("preset " + uuid, sent);
  if (done) done = co_await control_.presets().set(uuid, preset);
  if (!done) co_return fail(done);
  co_return preset_json(uuid, preset);
}

Task<Result<Json>> HostApi::remove_preset(std::string uuid, Arguments arguments) {
  const RequestTime sent = arguments.sent();
  Result<> done = arguments.check();
  if (done) done = control_.take_turn("preset " + uuid, sent);
  if (done) done = co_await control_.presets().set(uuid, std::nullopt);
  if (!done) co_return fail(done);
  co_return Json::object();
}

}  // namespace tierswap
