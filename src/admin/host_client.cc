#include "admin/host_client.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "admin/tuning.h"
#include "io/patience.h"
#include "registry/names.h"

namespace tierswap {
namespace {

using api::Json;

std::string vm_target(const std::string& name, uint64_t id) {
  return fmt::format("/v1/vms/{}?id={}", name, api::format_id(id));
}

}  // namespace

Task<Result<HostClient>> HostClient::connect(LinuxLoop& loop, uint32_t host, std::string address,
                                             TlsFiles files) {
  auto https = HttpsClient::make(loop, address, files, host_name(host));
  if (!https) co_return fail(https);
  HostClient client;
  client.loop_ = &loop;
  client.name_ = fmt::format("{} at {}", host_name(host), address);
  client.https_ = std::move(*https);
  const Result<Json> answer = co_await client.call("GET", "/", {}, tuning::kAdminConnectTimeout);
  if (!answer) co_return fail(answer);
  co_return client;
}

Task<Result<Json>> HostClient::host() {
  return call("GET", "/v1/host", {}, tuning::kAdminConnectTimeout);
}

Task<Result<>> HostClient::set_host(Json changes) { return patch("/v1/host", std::move(changes)); }

Task<Result<Json>> HostClient::vms() {
  Result<Json> list = co_await call("GET", "/v1/vms", {}, tuning::kAdminConnectTimeout);
  if (!list) co_return list;
  co_return std::move((*list)["vms"]);
}

Task<Result<pb::VmSockets>> HostClient::add_vm(std::string name, uint64_t size_bytes,
                                               uint64_t quota_bytes) {
  const Json spec = {{"name", name}, {"size_bytes", size_bytes}, {"quota_bytes", quota_bytes}};
  const Result<Json> vm = co_await call("POST", "/v1/vms", spec, tuning::kAdminChangeTimeout);
  if (!vm) co_return fail(vm);
  pb::VmSockets sockets;
  sockets.set_nbd(vm->value("nbd_socket", ""));
  sockets.set_memory(vm->value("memory_socket", ""));
  co_return sockets;
}

Task<Result<>> HostClient::set_vm(pb::VmLimits limits) {
  return patch(vm_target(limits.name(), limits.id()), api::limits_json(limits));
}

Task<Result<Json>> HostClient::guests() {
  Result<Json> list = co_await call("GET", "/v1/guests", {}, tuning::kAdminConnectTimeout);
  if (!list) co_return list;
  co_return std::move((*list)["guests"]);
}

Task<Result<Json>> HostClient::preset(std::string method, std::string uuid, Json body) {
  const std::string target = "/v1/presets/" + uuid;
  return method == "GET" ? call(method, target, {}, tuning::kAdminConnectTimeout)
                         : call_with_ticket(method, target, std::move(body));
}

Task<Result<>> HostClient::patch(std::string target, Json changes) {
  const Result<Json> set =
      co_await call_with_ticket("PATCH", std::move(target), std::move(changes));
  if (!set) co_return fail(set);
  co_return {};
}

// A change that was overtaken has had no effect, and this caller still wants it.
Task<Result<Json>> HostClient::call_with_ticket(std::string method, std::string target, Json body) {
  for (Patience patience(*loop_, tuning::kOvertakenChangeRetry);; co_await patience.wait()) {
    Result<Json> answer =
        co_await call(method, target, body, tuning::kAdminChangeTimeout, /*needs_ticket=*/true);
    if (!failed_with(answer, Code::fenced) || patience.is_exhausted()) co_return answer;
  }
}

Task<Result<pb::VmRemoved>> HostClient::remove_vm(pb::RemoveVm removal) {
  const std::string target =
      fmt::format("{}&force={}", vm_target(removal.name(), removal.id()), removal.force());
  const Result<Json> answer = co_await call_with_ticket("DELETE", target, {});
  if (!answer) co_return fail(answer);
  pb::VmRemoved removed;
  removed.set_stored_bytes(answer->value("discarded_bytes", uint64_t{0}));
  removed.set_user(answer->value("user", ""));
  co_return removed;
}

// A daemon that gives no ticket takes none.
Task<Result<std::string>> HostClient::with_ticket(std::string target) {
  const Result<Json> now = co_await call("GET", "/v1/host", {}, tuning::kAdminChangeTimeout);
  if (!now) co_return fail(now);
  if (now->contains("ticket"))
    target += (target.contains('?') ? "&ticket=" : "?ticket=") + now->value("ticket", "");
  co_return target;
}

// Each attempt gets a new ticket, or the one before it would have overtaken it.
Task<Result<Json>> HostClient::call(std::string method, std::string target, Json body,
                                    Duration timeout, bool needs_ticket) {
  const std::string text =
      body.is_null() ? "" : body.dump(-1, ' ', false, Json::error_handler_t::replace);
  const bool is_change = method != "GET";
  std::string in_doubt;  // Why an attempt has failed that may have taken effect all the same.
  for (Patience patience(*loop_,
                         is_change ? tuning::kAdminChangeRetry : tuning::kAdminConnectRetry);
       ; co_await patience.wait()) {
    Result<std::string> path = target;
    if (needs_ticket) path = co_await with_ticket(target);
    if (!path) co_return fail(path);
    HttpAnswer answer = co_await https_->request(method, *path, text, timeout);
    if (answer.status == 0) answer.body = fmt::format("cannot reach {}: {}", name_, answer.body);
    Result<Json> result = api::outcome(answer);
    if (failed_with(result, Code::conflict) && !in_doubt.empty()) {
      co_return fail(Code::conflict, result.error().message +
                                         ". But this command's earlier attempt may have taken "
                                         "effect, so look before you repeat it. It ended with: " +
                                         in_doubt);
    }
    if (is_change && answer.sent && !result) in_doubt = result.error().message;
    const bool may_be_under_way = is_change && answer.sent && answer.status == 0;
    if (!failed_with(result, Code::unreachable) || may_be_under_way || patience.is_exhausted())
      co_return result;
  }
}

}  // namespace tierswap
