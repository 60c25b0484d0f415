#include "attach/preload/blank_target.h"

#include <poll.h>

#include <atomic>

#include "attach/preload/socket_identity.h"
#include "attach/tuning.h"

namespace tierswap::preload {
namespace {

using namespace std::string_view_literals;

// These are parts of QEMU's stream, which no release may change. Each is written by itself.
constexpr auto kPing = "\x08\0\x02\0\x04\0\0\0\x01"sv;
constexpr auto kPong = "\0\x02\0\x04\0\0\0\x01"sv;
constexpr auto kPongOfBlankRam = "\0\x02\0\x04zero"sv;

// The last connections to bring each. Another migration's answer thus counts for nothing.
std::atomic<ino_t> ponged;
std::atomic<ino_t> ponged_as_blank;

std::string_view only_part_of(const msghdr& message) {
  if (message.msg_iovlen != 1) return {};
  return {static_cast<const char*>(message.msg_iov->iov_base), message.msg_iov->iov_len};
}

}  // namespace

std::optional<std::string_view> replace_pong(const msghdr& message, bool (*is_ram_blank)()) {
  if (only_part_of(message) != kPong || !is_ram_blank()) return std::nullopt;
  return kPongOfBlankRam;
}

bool is_ping(const msghdr& message) { return only_part_of(message) == kPing; }

void note_received(int socket, const msghdr& message, ssize_t bytes) {
  if (bytes != std::ssize(kPong)) return;
  const std::string_view text = only_part_of(message).substr(0, kPong.size());
  if (text == kPong) ponged = identity_of(socket);
  if (text == kPongOfBlankRam) ponged_as_blank = identity_of(socket);
}

// Another of QEMU's threads reads the answer. A cancellation shuts the socket down.
bool await_word_of_blank_ram(int socket) {
  const ino_t connection = identity_of(socket);
  pollfd hang_up{.fd = socket};
  for (int waited_ms = 0; connection != 0 && waited_ms < tuning::kPongTimeoutMs; ++waited_ms) {
    if (ponged_as_blank == connection) return true;
    if (ponged == connection || ::poll(&hang_up, 1, 1) > 0) break;
  }
  return false;
}

}  // namespace tierswap::preload
