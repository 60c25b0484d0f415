#include "live/server.h"

#include <arpa/inet.h>
#include <err.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <array>
#include <map>
#include <span>

#include "live/protocol.h"

namespace tierswap::live {
namespace {

int listen_on(uint16_t port) {
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  const int on = 1;
  setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);  // Connections inherit it.
  if (bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      listen(listener, SOMAXCONN) != 0) {
    err(EXIT_FAILURE, "cannot listen on port %d", port);
  }
  return listener;
}

// Answers the whole requests at the start of `input`, and returns their size.
size_t answer(std::string_view input, std::string& output, Store& store) {
  const size_t available = input.size();
  while (input.size() >= (input.starts_with(kGet) ? kGetBytes : kSetBytes)) {
    const std::string_view key = input.substr(kGet.size(), kKeyBytes);
    if (input.starts_with(kGet)) {
      store.get(key, output.append(kValue));
      output += kEnd;
      input.remove_prefix(kGetBytes);
    } else {
      store.set(key, input.substr(kGetBytes + kValue.size(), kValueBytes));
      output += kDone;
      input.remove_prefix(kSetBytes);
    }
  }
  return available - input.size();
}

// Returns false once the client has gone.
bool serve_connection(int connection, std::string& input, Store& store) {
  static std::array<char, 1 << 16> buffer;
  const ssize_t received = recv(connection, buffer.data(), buffer.size(), 0);
  if (received <= 0) return false;
  std::string output;
  input.erase(0, answer(input.append(buffer.data(), received), output, store));
  return send(connection, output.data(), output.size(), MSG_NOSIGNAL) == std::ssize(output);
}

}  // namespace

void serve(uint16_t port, Store& store) {
  const int listener = listen_on(port);
  const int epoll = epoll_create1(0);
  const auto watch = [&](int socket) {
    epoll_event event{EPOLLIN, {.fd = socket}};
    epoll_ctl(epoll, EPOLL_CTL_ADD, socket, &event);
  };
  watch(listener);
  std::map<int, std::string> inputs;
  for (std::array<epoll_event, 64> ready{};;) {
    const int count = epoll_wait(epoll, ready.data(), ready.size(), -1);
    for (const epoll_event& event : std::span(ready.data(), std::max(count, 0))) {
      const int socket = event.data.fd;
      if (socket == listener) {
        watch(accept(listener, nullptr, nullptr));
      } else if (!serve_connection(socket, inputs[socket], store)) {
        inputs.erase(socket);
        close(socket);
      }
    }
  }
}

}  // namespace tierswap::live
