#include "launch/protocol.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>

namespace tierswap::launch {
namespace {

// Both directions use this layout. The text is a VM's name, a socket's path or an error.
struct Message {
  static constexpr std::array<char, 8> kMagic{'t', 's', 'w', 'p', 'r', 'u', 'n', '1'};

  std::array<char, 8> magic = kMagic;  // It ends in the version.
  uint64_t size_bytes = 0;
  uint8_t code = 0;  // Zero for success, or else a Code.
  std::array<char, 511> padded_text{};

  std::string text() const { return {padded_text.begin(), std::ranges::find(padded_text, '\0')}; }
};

// A failure is left for the peer to notice, as a hang-up.
void send(const Fd& socket, Message message, const std::string& text) {
  text.copy(message.padded_text.data(), message.padded_text.size());
  ::send(socket.get(), &message, sizeof message, MSG_DONTWAIT | MSG_NOSIGNAL);
}

Result<Message> receive(const Fd& socket) {
  Message message;
  const ssize_t length = ::recv(socket.get(), &message, sizeof message, MSG_DONTWAIT);
  if (length <= 0) return fail(Code::unreachable, "the host daemon hung up");
  if (length != sizeof message || message.magic != Message::kMagic) {
    return fail(Code::invalid, "the host daemon is another version of tierswap; restart it");
  }
  if (message.code != 0) return fail(Code{message.code}, message.text());
  return message;
}

}  // namespace

void send_request(const Fd& socket, const Request& request) { send(socket, {}, request.name); }

Result<Request> receive_request(const Fd& socket) {
  const Result<Message> message = receive(socket);
  if (!message) return fail(message);
  return Request{message->text()};
}

void send_answer(const Fd& socket, const Result<Vm>& answer) {
  if (answer) {
    send(socket, {.size_bytes = answer->size_bytes}, answer->memory_socket);
  } else {
    send(socket, {.code = std::to_underlying(answer.error().code)}, answer.error().message);
  }
}

Result<Vm> receive_answer(const Fd& socket) {
  const Result<Message> message = receive(socket);
  if (!message) return fail(message);
  return Vm{message->text(), message->size_bytes};
}

}  // namespace tierswap::launch
