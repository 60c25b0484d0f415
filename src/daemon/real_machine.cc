#include "daemon/real_machine.h"

#include <fmt/core.h>
#include <sys/statvfs.h>
#include <sys/utsname.h>

#include <fstream>

#include "base/limits.h"
#include "daemon/mount_note.h"
#include "daemon/restore_watch.h"
#include "format/checksum.h"
#include "io/linux/fd.h"
#include "io/linux/key_signer.h"
#include "io/linux/nvm_file.h"
#include "io/linux/rollback_marker_file.h"

namespace tierswap {
namespace {

std::filesystem::path marker_path(const StorageConfig& config) {
  return config.runtime / "witness0";
}

NvmFileOptions nvm_options(const StorageConfig& config, bool is_in_use) {
  return {.path = nvm_path(config),
          .device = config.nvm_device,
          .size = config.nvm / kPageSize * kPageSize,
          .read_latency = std::chrono::microseconds(config.nvm_read_us),
          .write_latency = std::chrono::microseconds(config.nvm_write_us),
          .direct = config.nvm_direct,
          .may_grow = true,
          .is_in_use = is_in_use};
}

}  // namespace

std::filesystem::path nvm_path(const StorageConfig& config) { return config.data / "nvm0"; }

bool has_run_since_boot(const StorageConfig& config) {
  std::error_code ignored;
  return std::filesystem::exists(marker_path(config), ignored);
}

MachineId this_machine(const StorageConfig& config) {
  std::string machine_id;
  std::ifstream("/etc/machine-id") >> machine_id;
  utsname system{};
  ::uname(&system);
  std::error_code ignored;
  const std::filesystem::path runtime = std::filesystem::weakly_canonical(
      std::filesystem::absolute(config.runtime, ignored), ignored);
  return MachineId{
      checksum(fmt::format("{} {} {}", machine_id, system.nodename, (runtime / "").string()))};
}

Result<BootId> this_boot(const StorageConfig& config) {
  constexpr auto kBootIdFile = "/proc/sys/kernel/random/boot_id";
  std::string boot_id;
  if (!(std::ifstream(kBootIdFile) >> boot_id))
    return fail_errno(fmt::format("cannot read {}", kBootIdFile));
  struct statvfs runtime{};
  if (::statvfs(config.runtime.c_str(), &runtime) != 0)
    return fail_errno("cannot examine " + config.runtime.string());
  return BootId{checksum(fmt::format("{} {}", boot_id, runtime.f_fsid))};
}

Result<RealMachine> RealMachine::open(LinuxLoop& loop, const StorageConfig& config,
                                      const std::string& node_name, size_t io_threads,
                                      bool is_nvm_in_use) {
  auto network = make_tls_network(loop, config.tls, {.io_threads = io_threads});
  if (!network) return fail(network);
  auto signer = make_key_signer(config.tls);
  if (!signer) return fail(signer);
  auto etcd = EtcdGateway::make(loop, config.node_etcd_options(node_name));
  if (!etcd) return fail(etcd);
  auto nvm = open_nvm_file(loop, nvm_options(config, is_nvm_in_use));
  if (!nvm) return fail(nvm);
  note_first_mount(config);
  auto rollback_marker = open_rollback_marker(marker_path(config));
  if (!rollback_marker) return fail(rollback_marker);

  RealMachine real;
  real.loop_ = &loop;
  real.nvm_ = std::move(*nvm);
  real.rollback_marker_ = std::move(*rollback_marker);
  real.network_ = std::move(*network);
  if (config.has_external_etcd())
    real.restore_watch_->spawn(watch_for_restores(loop, **etcd, config.cluster));
  real.etcd_ = std::move(*etcd);
  real.etcd_->is_external = config.has_external_etcd();
  real.signer_ = std::move(*signer);
  return real;
}

}  // namespace tierswap
