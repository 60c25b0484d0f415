#include "attach/swap_disk.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <boost/endian/arithmetic.hpp>
#include <filesystem>

#include "io/linux/fd.h"

namespace tierswap::attach {
namespace {

using Big32 = boost::endian::big_uint32_t;
using Big64 = boost::endian::big_uint64_t;

// An NBD client's flags, and its option NBD_OPT_INFO for the hypervisor's export.
struct InfoRequest {
  Big32 fixed_newstyle = 1;
  Big64 magic = 0x49484156454f5054;
  Big32 option = 6;
  Big32 length = sizeof name_length + sizeof name + sizeof no_further_requests;
  Big32 name_length = sizeof name;
  std::array<char, kHypervisorPrefix.size()> name{};
  std::array<char, 2> no_further_requests{};
};

// The server's greeting, and the start of its first reply.
struct InfoReply {
  static constexpr uint32_t kErrorBit = 1U << 31;

  std::array<char, 18> greeting{};
  Big64 magic = 0;
  Big32 option = 0;
  Big32 type = 0;
  Big32 length = 0;
};

bool receive_all(const Fd& socket, void* bytes, size_t size) {
  return std::cmp_equal(::recv(socket.get(), bytes, size, MSG_WAITALL), size);
}

}  // namespace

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

Result<> probe_swap_disk(const std::string& nbd_socket) {
  sockaddr_un address{.sun_family = AF_UNIX};
  nbd_socket.copy(address.sun_path, sizeof address.sun_path - 1);
  const Fd socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (::connect(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) {
    return fail(Code::unreachable, fail_errno("cannot connect to " + nbd_socket).error().message);
  }
  InfoRequest request;
  kHypervisorPrefix.copy(request.name.data(), request.name.size());
  ::send(socket.get(), &request, sizeof request, MSG_NOSIGNAL);
  if (InfoReply reply; receive_all(socket, &reply, sizeof reply)) {
    if ((reply.type & InfoReply::kErrorBit) == 0) return {};
    std::string reason(reply.length, '\0');
    if (receive_all(socket, reason.data(), reason.size())) return fail(Code::conflict, reason);
  }
  return fail(Code::unreachable, "the host daemon hung up at " + nbd_socket);
}

std::string with_doubled_commas(std::string_view text) {
  std::string value;
  for (const char c : text) value.append(c == ',' ? 2 : 1, c);
  return value;
}

std::string blocker_option(const std::string& nbd_socket) {
  return fmt::format(
      "driver=vmdk,node-name=tierswap-no-migration,read-only=on,file.driver=file,file.filename={}",
      with_doubled_commas(blocker_path(nbd_socket)));
}

}  // namespace tierswap::attach
