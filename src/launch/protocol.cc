#include "launch/protocol.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace tierswap::launch {
namespace {

// Both directions use this layout. The text is a VM's name, a socket's path or an error.
struct Message {
  static constexpr std::array<char, 8> kMagic{'t', 's', 'w', 'p', 'r', 'u', 'n', '2'};

  std::array<char, 8> magic = kMagic;  // It ends in the version.
  uint64_t size_bytes = 0;
  uint64_t limit_bytes = 0;
  Use use = Use::ram;
  uint8_t code = 0;  // Zero for success, or else a Code.
  std::array<char, 510> padded_text{};

  std::string text() const { return {padded_text.begin(), std::ranges::find(padded_text, '\0')}; }
};

// A message and at most one descriptor, as sendmsg() and recvmsg() want them.
struct Envelope {
  explicit Envelope(Message& message) : body{&message, sizeof message} {}

  iovec body;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &body, .msg_iovlen = 1};
};

// A failure is left for the peer to notice, as a hang-up.
void send(const Fd& socket, Message message, const std::string& text, int descriptor = -1) {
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

// Without `descriptor`, the kernel closes any that were sent.
Result<Message> receive(const Fd& socket, Fd* descriptor = nullptr) {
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

}  // namespace

void send_request(const Fd& socket, const Request& request) {
  send(socket,
       {.size_bytes = request.size_bytes, .limit_bytes = request.limit_bytes, .use = request.use},
       request.name);
}

Result<Request> receive_request(const Fd& socket) {
  const Result<Message> message = receive(socket);
  if (!message) return fail(message);
  return Request{message->text(), message->size_bytes, message->limit_bytes, message->use};
}

void send_answer(const Fd& socket, const Result<Vm>& answer) {
  if (answer) {
    send(socket, {.size_bytes = answer->size_bytes, .limit_bytes = answer->resident_bytes},
         answer->socket, answer->userfaultfd_device.get());
  } else {
    send(socket, {.code = std::to_underlying(answer.error().code)}, answer.error().message);
  }
}

Result<Vm> receive_answer(const Fd& socket) {
  Fd device;
  const Result<Message> message = receive(socket, &device);
  if (!message) return fail(message);
  return Vm{message->text(), message->size_bytes, message->limit_bytes, std::move(device)};
}

}  // namespace tierswap::launch
