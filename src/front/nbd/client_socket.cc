#include "front/nbd/client_socket.h"

#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include "front/nbd/negotiation.h"
#include "front/nbd/request_parser.h"

namespace tierswap::nbd {
namespace {

constexpr uint64_t kBufferBytes = 2 * kPieceBytes;
static_assert(kBufferBytes > Negotiation::kMaxInputBytes);

constexpr size_t kRepliesAtOnce = 64;

}  // namespace

ClientSocket::ClientSocket(LinuxLoop& loop, Fd socket, Allowance& allowance)
    : loop_(loop),
      socket_(std::move(socket)),
      watch_(loop, socket_.get()),
      buffer_(std::make_unique_for_overwrite<char[]>(kBufferBytes)),
      input_(buffer_.get(), 0),
      allowance_(allowance) {}

Task<bool> ClientSocket::receive() {
  const size_t kept = input_.size();
  std::memmove(buffer_.get(), input_.data(), kept);
  input_ = {buffer_.get(), kept};
  while (true) {
    co_await watch_.readable();
    const ssize_t got = ::recv(socket_.get(), buffer_.get() + kept, kBufferBytes - kept, 0);
    if (got > 0) input_ = {buffer_.get(), kept + got};
    if (got >= 0 || errno != EAGAIN) co_return got > 0;
  }
}

void ClientSocket::send(Bytes bytes) {
  if (bytes.empty()) return;
  queue(std::move(bytes));
  if (sender_.size() == 0) sender_.spawn(keep_sending());
}

void ClientSocket::send_at_once(Bytes bytes) {
  queue(std::move(bytes));
  if (!stuck_since_) send_some();
  if (sender_.size() == 0) sender_.spawn(keep_sending());
}

void ClientSocket::queue(Bytes bytes) {
  unsent_ += bytes.size();
  allowance_.take(bytes.size());
  output_.push_back(std::move(bytes));
}

Task<> ClientSocket::keep_sending() {
  while (!output_.empty()) {
    co_await loop_.yield();
    while (!output_.empty() && !send_some()) {
      if (!stuck_since_) stuck_since_ = loop_.now();
      co_await watch_.writable();
    }
    stuck_since_.reset();
  }
}

// False if the socket is full. If it is broken, the output is thrown away.
bool ClientSocket::send_some() {
  std::array<iovec, kRepliesAtOnce> parts;
  msghdr message{.msg_iov = parts.data(), .msg_iovlen = std::min(output_.size(), parts.size())};
  for (size_t i = 0; i < message.msg_iovlen; ++i) {
    const uint64_t skipped = i == 0 ? sent_of_first_ : 0;
    parts[i] = {output_[i].data() + skipped, output_[i].size() - skipped};
  }
  const ssize_t sent = ::sendmsg(socket_.get(), &message, MSG_NOSIGNAL);
  if (sent < 0 && errno == EAGAIN) return false;
  if (sent < 0) hang_up();
  const uint64_t gone = sent < 0 ? unsent_ : sent;
  unsent_ -= gone;
  allowance_.give_back(gone);
  sent_of_first_ += gone;
  while (!output_.empty() && sent_of_first_ >= output_.front().size()) {
    sent_of_first_ -= output_.front().size();
    output_.pop_front();
  }
  return true;
}

bool ClientSocket::has_hung_up() const {
  pollfd state{.fd = socket_.get()};
  while (::poll(&state, 1, 0) < 0 && errno == EINTR) {
  }
  return state.revents != 0;
}

void ClientSocket::hang_up() { ::shutdown(socket_.get(), SHUT_RDWR); }

}  // namespace tierswap::nbd
