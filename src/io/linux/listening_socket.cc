#include "io/linux/listening_socket.h"

#include <sys/socket.h>

namespace tierswap {

Task<Fd> ListeningSocket::accept() {
  while (true) {
    co_await watch_.readable();
    Fd caller(::accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (caller) co_return caller;
    if (errno != EAGAIN && errno != ECONNABORTED) co_await loop_.sleep(50ms);
  }
}

}  // namespace tierswap
