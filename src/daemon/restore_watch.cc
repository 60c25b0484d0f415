#include "daemon/restore_watch.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "registry/registry.h"
#include "registry/tuning.h"

namespace tierswap {

Task<> watch_for_restores(Loop& loop, EtcdGateway& etcd, std::string cluster) {
  const EtcdRead read{.key = etcd_root(cluster) + kEraKey};
  Registry registry(etcd);
  for (uint64_t last = 0;; co_await loop.sleep(tuning::kRestoreWatchInterval)) {
    const auto reply =
        co_await etcd.call(EtcdRead::kMethod, read.to_json(), EtcdGateway::Kind::read);
    if (!reply) continue;
    const std::string text = reply->value("/header/revision"_json_pointer, "");
    const uint64_t revision = std::strtoull(text.c_str(), nullptr, 10);
    if (revision < last) {
      spdlog::warn("etcd has gone back from revision {} to {}, so it was restored", last, revision);
      Retry retry(loop, tuning::kDiskCheckRetry);
      while (!co_await registry.begin_era(EraCause::restore, loop.random())) co_await retry.wait();
    }
    last = revision;
  }
}

}  // namespace tierswap
