#include "attach/swap_disk.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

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

// QEMU's own locks on an image start at byte 100.
Result<> hold_swap_disk(const std::string& nbd_socket) {
  const struct flock first_byte{.l_type = F_RDLCK, .l_len = 1};
  const int kept_open = ::open(blocker_path(nbd_socket).c_str(), O_RDONLY);  // NOLINT(*-cloexec-*)
  if (kept_open >= 0 && ::flock(kept_open, LOCK_EX | LOCK_NB) == 0 &&
      ::fcntl(kept_open, F_OFD_SETLK, &first_byte) == 0) {
    return {};
  }
  if (errno == EWOULDBLOCK) {
    return fail(Code::conflict,
                "the swap disk at " + nbd_socket + " is in use; each guest needs a VM of its own");
  }
  return fail_errno("cannot lock " + blocker_path(nbd_socket));
}

std::string blocker_option(const std::string& nbd_socket) {
  return fmt::format(
      "driver=vmdk,node-name=tierswap-no-migration,read-only=on,file.driver=file,file.filename={}",
      blocker_path(nbd_socket));
}

}  // namespace tierswap::attach
