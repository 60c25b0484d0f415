#include "attach/launch_message.h"

#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <cstring>
#include <sstream>

namespace tierswap::launch {
namespace {

// A message and at most one descriptor, as sendmsg() and recvmsg() want them.
struct Envelope {
  explicit Envelope(Message& message) : body{&message, sizeof message} {}

  iovec body;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &body, .msg_iovlen = 1};
};

}  // namespace

DimmVm DimmVm::parse(const std::string& text) {
  DimmVm vm;
  std::istringstream words(text);
  std::getline(words >> vm.size_bytes >> vm.resident_bytes >> std::ws, vm.socket, '\0');
  return vm;
}

std::string DimmVm::text() const {
  return fmt::format("{} {} {}", size_bytes, resident_bytes, socket);
}

Fd connect_to_launch_socket(const std::filesystem::path& folder) {
  sockaddr_un address{.sun_family = AF_UNIX};
  socket_in(folder).native().copy(address.sun_path, sizeof address.sun_path - 1);
  Fd socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (::connect(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0)
    return Fd();
  return socket;
}

void send(const Fd& socket, Message message, const std::string& text, int descriptor) {
  text.copy(message.padded_text.data(), message.padded_text.size());
  Envelope envelope(message);
  if (descriptor >= 0) {
    envelope.header.msg_control = envelope.control.data();
    envelope.header.msg_controllen = envelope.control.size();
    cmsghdr* rights = CMSG_FIRSTHDR(&envelope.header);
    *rights = {CMSG_LEN(sizeof descriptor), SOL_SOCKET, SCM_RIGHTS};
    std::memcpy(CMSG_DATA(rights), &descriptor, sizeof descriptor);
  }
  ::sendmsg(socket.get(), &envelope.header, MSG_DONTWAIT | MSG_NOSIGNAL);
}

Result<Message> receive(const Fd& socket, Fd* descriptor) {
  Message message;
  Envelope envelope(message);
  if (descriptor != nullptr) {
    envelope.header.msg_control = envelope.control.data();
    envelope.header.msg_controllen = envelope.control.size();
  }
  const ssize_t length = ::recvmsg(socket.get(), &envelope.header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (length <= 0) return fail(Code::unreachable, "the host daemon hung up");
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&envelope.header);
      descriptor != nullptr && rights != nullptr) {
    int fd = -1;
    std::memcpy(&fd, CMSG_DATA(rights), sizeof fd);
    *descriptor = Fd(fd);
  }
  if (length != sizeof message || message.magic != Message::kMagic) {
    return fail(Code::invalid, "the host daemon is another version of tierswap; restart it");
  }
  if (message.code != 0) return fail(Code{message.code}, message.text());
  return message;
}

}  // namespace tierswap::launch
