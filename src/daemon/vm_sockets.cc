#include "daemon/vm_sockets.h"

#include <spdlog/spdlog.h>
#include <sys/un.h>

#include <algorithm>

namespace tierswap {
namespace {

constexpr size_t kMaxNameLength = 64;
constexpr size_t kMaxSocketPath = sizeof(sockaddr_un::sun_path) - 1;

bool is_plain_name(const std::string& name) {
  const auto plain = [](unsigned char c) {
    return std::isalnum(c) || c == '-' || c == '_' || c == '.';
  };
  return !name.empty() && name.size() <= kMaxNameLength && name[0] != '-' && name[0] != '.' &&
         std::ranges::all_of(name, plain);
}

}  // namespace

Result<pb::VmSockets> socket_paths(const std::filesystem::path& folder, const std::string& vm) {
  if (!is_plain_name(vm)) {
    return fail(Code::invalid, fmt::format("name the VM with 1 to {} letters, digits, '_', '-' or "
                                           "'.', the last two not first",
                                           kMaxNameLength));
  }
  pb::VmSockets paths;
  paths.set_nbd(folder / (vm + ".nbd"));
  paths.set_memory(folder / (vm + ".mem"));
  if (paths.nbd().size() > kMaxSocketPath) {
    return fail(Code::invalid,
                fmt::format("{} is too long for a socket; shorten the VM's name by {}, or "
                            "the host's `sockets` setting",
                            paths.nbd(), paths.nbd().size() - kMaxSocketPath));
  }
  return paths;
}

void VmSockets::open(SwapSpace& space) {
  Result<Pair> pair = open_pair(space);
  if (!pair)
    spdlog::error("VM {} cannot be reached: {}", space.spec().name(), pair.error().message);
  pairs_.emplace(space.spec().name(), std::move(pair));
}

Result<VmSockets::Pair> VmSockets::open_pair(SwapSpace& space) {
  const auto paths = socket_paths(config_.socket_folder(), space.spec().name());
  if (!paths) return fail(paths);
  auto tenancy = std::make_unique<Tenancy>(space);
  auto disk = NbdExport::open(loop_, space, *tenancy, borrowed_, paths->nbd(),
                              std::chrono::seconds(config_.hold_s));
  if (!disk) return fail(disk);
  auto memory = MemoryEndpoint::open(loop_, space, *tenancy, paths->memory());
  if (!memory) return fail(memory);
  return Pair{std::move(tenancy), std::move(*disk), std::move(*memory)};
}

void VmSockets::close(SwapSpace& space) {
  const auto closed = pairs_.extract(space.spec().name());
  if (closed && closed.mapped()) closed.mapped()->memory->dismiss("its VM was removed");
}

Result<> VmSockets::outcome(const std::string& vm) const {
  const auto pair = pairs_.find(vm);
  if (pair == pairs_.end()) return fail(Code::not_found, "the VM was removed meanwhile");
  if (!pair->second) return fail(pair->second);
  return {};
}

}  // namespace tierswap
