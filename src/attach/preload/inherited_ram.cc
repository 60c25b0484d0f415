#include "attach/preload/inherited_ram.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <cstdlib>

#include "attach/preload/guest_ram.h"
#include "attach/preload_env.h"
#include "attach/protocol.h"
#include "attach/tuning.h"

namespace tierswap::preload {
namespace {

constexpr const char* kRefusal = "cpr-exec cannot be used with paged RAM";
bool is_updated = false;

}  // namespace

void claim_inherited_ram() {
  if (std::getenv("QEMU_CPR_EXEC_STATE") == nullptr) return;
  is_updated = true;
  const char* blocks = std::getenv(kBlocks);
  if (blocks != nullptr && parse_blocks(blocks).size() > 1) exit_with_error(kRefusal);
  sockaddr_un address{.sun_family = AF_UNIX};
  if (const char* path = std::getenv(kSocket))
    std::string_view(path).copy(address.sun_path, sizeof address.sun_path - 1);
  const Fd socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (::connect(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) == 0) {
    ::shutdown(socket.get(), SHUT_WR);
    pollfd answer{.fd = socket.get(), .events = POLLIN};
    TEMP_FAILURE_RETRY(::poll(&answer, 1, -1));
  }
  Result<attach::Request> kept = attach::receive_hello(socket);
  if (!kept) exit_with_error(kRefusal);
  inherited_ram() = std::move(kept->descriptors);
}

void check_is_not_inherited(size_t bytes, int fd) {
  struct stat file{};
  if (is_updated && bytes >= tuning::kMinPluggedBytes && ::fstat(fd, &file) == 0 &&
      file.st_blocks == 0)
    exit_with_error(kRefusal);
}

std::vector<Fd>& inherited_ram() {
  static std::vector<Fd> files;
  return files;
}

}  // namespace tierswap::preload
