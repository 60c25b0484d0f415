#include "io/linux/unix_listener.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

namespace tierswap {

Result<std::unique_ptr<UnixListener>> UnixListener::open(LinuxLoop& loop,
                                                         std::filesystem::path path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.native().size() >= sizeof address.sun_path) {
    return fail(Code::invalid,
                fmt::format("the socket path {} is over {} bytes; use a shorter folder or name",
                            path.native(), sizeof address.sun_path - 1));
  }
  path.native().copy(address.sun_path, sizeof address.sun_path);
  std::error_code left_to_bind;
  std::filesystem::create_directories(path.parent_path(), left_to_bind);
  ::unlink(path.c_str());

  // The file takes its mode from the socket, so it is never open to others, even briefly.
  Fd socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket || ::fchmod(socket.get(), 0600) != 0 ||
      ::bind(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0 ||
      ::listen(socket.get(), SOMAXCONN) != 0) {
    return fail_errno("cannot listen on " + path.native());
  }
  return std::make_unique<UnixListener>(loop, std::move(path), std::move(socket));
}

UnixListener::UnixListener(LinuxLoop& loop, std::filesystem::path path, Fd socket)
    : ListeningSocket(loop, std::move(socket)), path_(std::move(path)) {}

UnixListener::~UnixListener() { ::unlink(path_.c_str()); }

}  // namespace tierswap
