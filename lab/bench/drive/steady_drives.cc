#include "bench/drive/steady_drives.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include <algorithm>

#include "bench/scenario.h"
#include "daemon/process.h"
#include "daemon/real_machine.h"
#include "io/linux/fd.h"
#include "registry/names.h"

namespace tierswap {
namespace {

constexpr double kPoolCopies = 2;

}  // namespace

std::string SteadyDrives::describe() {
  return fmt::format(
      "a stand-in for each node, in memory: {:g} GB/s and {} µs a request, and then {} µs for a "
      "read, {} for a write and {} for a sync",
      DriveModel::kBytesPerSecond / 1e9, DriveModel::kRequestCost / 1us,
      DriveModel::kReadLatency / 1us, DriveModel::kWriteLatency / 1us,
      DriveModel::kSyncLatency / 1us);
}

Result<SteadyDrives::Drive> SteadyDrives::make_drive(std::filesystem::path file) {
  const Fd opened(::open(file.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!opened || ::ftruncate(opened.get(), sizeof(DriveModel)) != 0)
    return fail_errno("cannot make " + file.string());
  void* shared =
      ::mmap(nullptr, sizeof(DriveModel), PROT_READ | PROT_WRITE, MAP_SHARED, opened.get(), 0);
  if (shared == MAP_FAILED) return fail_errno("cannot map " + file.string());
  return Drive{std::move(file), {new (shared) DriveModel, [](DriveModel* model) {
                                   ::munmap(model, sizeof(DriveModel));
                                 }}};
}

Result<SteadyDrives> SteadyDrives::create(const std::filesystem::path& folder, ClusterPlan& plan) {
  const auto hooks = find_library_to_preload("libtierswap-steady-drive.so");
  if (!hooks) return fail(hooks);
  plan.nvm_direct = true;
  plan.nvm_read_latency = plan.nvm_write_latency = {};
  SteadyDrives made;
  made.hooks_ = *hooks;
  for (const std::string& node : node_names(plan)) {
    if (!host_named(node) && !node_named(node)) continue;
    auto drive = make_drive(folder / fmt::format("drive{}", made.drives_.size()));
    if (!drive) return fail(drive);
    made.drives_.emplace(node, std::move(*drive));
  }
  return made;
}

// NOLINTBEGIN(concurrency-mt-unsafe): a forked process has one thread.
void SteadyDrives::enter(const LocalNode& node) const {
  const auto drive = drives_.find(node.name);
  if (drive == drives_.end()) return;
  StorageConfig storage;
  storage.data = node.data;
  ::setenv("LD_PRELOAD", hooks_.c_str(), 1);
  ::setenv(DriveModel::kModelVariable, drive->second.file.c_str(), 1);
  ::setenv(DriveModel::kNvmVariable, nvm_path(storage).c_str(), 1);
}
// NOLINTEND(concurrency-mt-unsafe)

void SteadyDrives::limit_pool(double bytes_per_second) {
  const auto is_in_pool = [](const auto& entry) { return node_named(entry.first).has_value(); };
  const auto nodes = static_cast<double>(std::ranges::count_if(drives_, is_in_pool));
  const double hosts = static_cast<double>(drives_.size()) - nodes;
  for (const auto& entry : drives_) {
    if (is_in_pool(entry))
      entry.second.model->share_writes(bytes_per_second * hosts * kPoolCopies / nodes);
  }
}

std::map<std::string, DriveLoad> SteadyDrives::loads() const {
  std::map<std::string, DriveLoad> loads;
  for (const auto& [node, drive] : drives_) loads[node] = drive.model->load();
  return loads;
}

}  // namespace tierswap
