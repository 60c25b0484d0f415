#include "host/daemon/libvirt_domain.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include "io/linux/fd.h"

namespace tierswap {
namespace {

constexpr off_t kLargestStatusBytes = 16 * kMiB;

}  // namespace

// libvirt writes the domain's status before it lets the emulator run, and only root may read it.
// The launcher's root leads there also if libvirt is in a container. Since any member of
// `guest_group` can name a file, only a regular one is read, and only this one bit leaves.
bool accepts_fewer_cpu_features(const std::string& domain, const ClientProcess& launcher) {
  if (!launcher.is_visible() || domain.contains('/') || domain.contains('\0')) return false;
  const std::string path =
      fmt::format("/proc/{}/root/run/libvirt/qemu/{}.xml", launcher.id, domain);
  const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
  struct stat about{};
  if (!file || ::fstat(file.get(), &about) != 0 || !S_ISREG(about.st_mode) ||
      about.st_size > kLargestStatusBytes) {
    return false;
  }
  std::string status(about.st_size, '\0');
  return ::read(file.get(), status.data(), status.size()) == about.st_size &&
         status.contains("<domstatus ") && !status.contains(" check='full'");
}

}  // namespace tierswap
