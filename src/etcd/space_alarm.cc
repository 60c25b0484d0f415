#include "etcd/space_alarm.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "etcd/tuning.h"
#include "io/linux/etcd_requests.h"

namespace tierswap {
namespace {

using nlohmann::json;
using enum EtcdGateway::Kind;

// etcd has the same environment.
uint64_t quota_bytes() {
  constexpr uint64_t kEtcdsDefault = 2 * kGiB;
  const char* setting = std::getenv("ETCD_QUOTA_BACKEND_BYTES");
  const uint64_t bytes = setting == nullptr ? 0 : std::strtoull(setting, nullptr, 0);
  return bytes == 0 ? kEtcdsDefault : bytes;
}

// Also those of members that are away. One that is still full raises its own again.
Task<> disarm(EtcdGateway& self) {
  const Result<json> raised = co_await self.call("maintenance/alarm", json::object(), change);
  if (!raised) co_return;
  for (json& alarm : raised->value("alarms", json::array())) {
    if (alarm["alarm"] != "NOSPACE") continue;
    alarm["action"] = "DEACTIVATE";
    std::ignore = co_await self.call("maintenance/alarm", alarm, change);
  }
}

}  // namespace

Task<> end_space_alarms(Loop& loop, EtcdGateway& self) {
  Duration pause = tuning::kEtcdAlarmInterval;
  Time rewrite_at;
  for (;; co_await loop.sleep(tuning::kEtcdAlarmInterval)) {
    const Result<json> status = co_await self.call("maintenance/status", json::object(), read);
    if (!status) continue;
    if (!status->value("errors", json()).dump().contains("NOSPACE")) {
      pause = tuning::kEtcdAlarmInterval;
      continue;
    }
    if (etcd_number_at(*status, "/dbSize") < quota_bytes() / 2) {
      co_await disarm(self);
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
