#include "etcd/pending_era.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <fstream>

#include "daemon/files.h"
#include "etcd/disk_files.h"
#include "etcd/tuning.h"
#include "registry/registry.h"

namespace tierswap {
namespace {

constexpr const char* kNote = "pending-era";
// In the order of EraCause.
constexpr std::array<std::string_view, 4> kCauses = {"cold start", "new cluster",
                                                     "loss of all disks", "restore"};

std::string_view name_of(EraCause cause) { return kCauses.at(std::to_underlying(cause)); }

}  // namespace

Result<> note_pending_era(const std::filesystem::path& data, EraCause cause) {
  return write_file(data / kNote, name_of(std::max(cause, pending_era(data).value_or(cause))));
}

// A note that cannot be read may have said anything.
std::optional<EraCause> pending_era(const std::filesystem::path& data) {
  if (is_absent(data / kNote)) return {};
  std::ifstream note(data / kNote);
  std::string name;
  std::getline(note, name);
  const auto* found = std::ranges::find(kCauses, name);
  return found == kCauses.end() ? EraCause::restore : EraCause(found - kCauses.begin());
}

// If a crash brings the note back, one more era begins, which costs the nodes another roll call.
Task<> begin_pending_era(Loop& loop, KeyValue& etcd, std::filesystem::path data) {
  const std::optional<EraCause> cause = pending_era(data);
  if (!cause) co_return;
  Registry registry(etcd);
  Retry retry(loop, tuning::kEtcdNewEraRetry);
  while (!co_await registry.begin_era(*cause, loop.random())) co_await retry.wait();
  spdlog::info("a new era has begun, after a {}", name_of(*cause));
  std::ignore = remove_durably(data / kNote);
}

}  // namespace tierswap
