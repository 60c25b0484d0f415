#include "etcd/space_alarm.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "etcd/tuning.h"
#include "io/linux/etcd_requests.h"

namespace tierswap {
namespace {

using nlohmann::json;
using enum EtcdGateway::Kind;

// Also those of members that are away. One that is still full raises its own again.
Task<bool> disarm(EtcdGateway& self) {
  const Result<json> raised = co_await self.call("maintenance/alarm", json::object(), change);
  if (!raised) co_return false;
  for (json& alarm : raised->value("alarms", json::array())) {
    if (alarm["alarm"] != "NOSPACE") continue;
    alarm["action"] = "DEACTIVATE";
    const Result<json> ended = co_await self.call("maintenance/alarm", alarm, change);
    if (!ended) co_return false;
  }
  co_return true;
}

}  // namespace

Task<> end_space_alarms(Loop& loop, EtcdGateway& self) {
  uint64_t bytes_when_full = UINT64_MAX;  // The last supervisor may have made room already.
  Duration pause = tuning::kEtcdAlarmInterval;
  Time rewrite_at;
  for (;; co_await loop.sleep(tuning::kEtcdAlarmInterval)) {
    const Result<json> status = co_await self.call("maintenance/status", json::object(), read);
    if (!status) continue;
    if (!status->value("errors", json()).dump().contains("NOSPACE")) {
      bytes_when_full = 0;
      pause = tuning::kEtcdAlarmInterval;
      continue;
    }
    const uint64_t bytes = etcd_number_at(*status, "/dbSize");
    bytes_when_full = std::max(bytes_when_full, bytes);
    if (bytes < bytes_when_full / 2) {
      if (const bool is_disarmed = co_await disarm(self); is_disarmed) bytes_when_full = 0;
    } else if (loop.now() >= rewrite_at) {
      spdlog::warn("etcd is full, so this member drops old values and rewrites its database");
      json request;
      request["revision"] = etcd_number_at(*status, "/header/revision");
      request["physical"] = true;
      std::ignore = co_await self.call("kv/compaction", request, change);
      std::ignore = co_await self.call("maintenance/defragment", json::object(), change);
      pause = std::min(2 * pause, tuning::kEtcdMaxRewritePause);
      rewrite_at = loop.now() + pause;
    }
  }
}

}  // namespace tierswap
