#include "attach/swap_disk.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <filesystem>

#include "io/linux/fd.h"

namespace tierswap::attach {

bool is_swap_disk(const std::string& nbd_socket) {
  return ::access(blocker_path(nbd_socket).c_str(), F_OK) == 0;
}

// QEMU insists on one extent, so the descriptor names itself. No sync is needed, because the daemon
// writes the file again at each start.
Result<> write_blocker(const std::string& nbd_socket) {
  const std::filesystem::path path = blocker_path(nbd_socket);
  const std::string text = fmt::format(R"(# Disk DescriptorFile
version=1
CID=0
parentCID=ffffffff
createType="monolithicFlat"
RW 1 FLAT "{}" 0
)",
                                       path.filename().string());
  const Fd file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  if (file && ::write(file.get(), text.data(), text.size()) == std::ssize(text)) return {};
  return fail_errno("cannot write " + path.string());
}

std::string blocker_option(const std::string& nbd_socket) {
  return fmt::format(
      "driver=vmdk,node-name=tierswap-no-migration,read-only=on,file.driver=file,file.filename={}",
      blocker_path(nbd_socket));
}

}  // namespace tierswap::attach
