#include "host/nbd/client_socket.h"

#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include "host/nbd/protocol.h"
#include "base/trial.h"

namespace tierswap::nbd {

static_assert(ClientSocket::kInputBytes > Negotiation::kMaxInputBytes);

ClientSocket::ClientSocket(LinuxLoop& loop, int socket, ByteView unused)
    : loop_(loop),
      socket_(socket),
      watch_(loop, socket_),
      buffer_(std::make_unique_for_overwrite<char[]>(kInputBytes)),
      input_(buffer_.get(), unused.copy(buffer_.get(), kInputBytes)),
      progress_(loop) {}

Task<bool> ClientSocket::receive() {
  const size_t kept = input_.size();
  std::memmove(buffer_.get(), input_.data(), kept);
  input_ = {buffer_.get(), kept};
  if (trial::on(4)) co_await loop_.yield();
  while (true) {
    co_await watch_.readable();
    const ssize_t got = ::recv(socket_, buffer_.get() + kept, kInputBytes - kept, 0);
    if (got > 0) input_ = {buffer_.get(), kept + got};
    if (got >= 0 || errno != EAGAIN) co_return got > 0;
  }
}

void ClientSocket::send(Bytes bytes, Charge charge) {
  if (bytes.empty()) return;
  (in_long_reply_ ? held_back_ : output_).emplace_back(std::move(bytes), std::move(charge));
  start_sending();
}

void ClientSocket::send_at_once(Bytes bytes, Charge charge) {
  if (in_long_reply_ || is_full_) return send(std::move(bytes), std::move(charge));
  output_.emplace_back(std::move(bytes), std::move(charge));
  send_some();
  start_sending();
}

Task<> ClientSocket::all_sent() {
  while (!output_.empty()) co_await progress_.wait();
}

Task<> ClientSocket::begin_long_reply() {
  while (in_long_reply_) co_await progress_.wait();
  in_long_reply_ = true;
}

void ClientSocket::send_part(Bytes bytes) {
  output_.emplace_back(std::move(bytes), Charge());
  start_sending();
}

void ClientSocket::end_long_reply() {
  in_long_reply_ = false;
  for (Output& reply : std::exchange(held_back_, {})) output_.push_back(std::move(reply));
  start_sending();
  progress_.notify();
}

void ClientSocket::start_sending() {
  if (sender_.size() == 0 && !output_.empty()) sender_.spawn(send_loop());
}

Task<> ClientSocket::send_loop() {
  co_await loop_.yield();
  while (!output_.empty()) {
    is_full_ = !send_some();
    if (is_full_) co_await watch_.writable();
  }
}

// False if the socket is full. If it is broken, the output is thrown away.
bool ClientSocket::send_some() {
  std::array<iovec, tuning::kNbdRepliesPerSend> parts;
  msghdr message{.msg_iov = parts.data(), .msg_iovlen = std::min(output_.size(), parts.size())};
  for (size_t i = 0; i < message.msg_iovlen; ++i) {
    const uint64_t skipped = i == 0 ? sent_of_first_ : 0;
    parts[i] = {output_[i].bytes.data() + skipped, output_[i].bytes.size() - skipped};
  }
  const ssize_t sent = ::sendmsg(socket_, &message, MSG_NOSIGNAL);
  if (sent < 0 && errno == EAGAIN) return false;
  if (sent < 0) {
    hang_up();
    output_.clear();
  }
  sent_of_first_ = sent < 0 ? 0 : sent_of_first_ + sent;
  while (!output_.empty() && sent_of_first_ >= output_.front().bytes.size()) {
    sent_of_first_ -= output_.front().bytes.size();
    output_.pop_front();
  }
  if (output_.empty()) progress_.notify();
  return true;
}

bool ClientSocket::has_hung_up() const {
  pollfd state{.fd = socket_};
  while (::poll(&state, 1, 0) < 0 && errno == EINTR) {
  }
  return state.revents != 0;
}

void ClientSocket::hang_up() { ::shutdown(socket_, SHUT_RDWR); }

}  // namespace tierswap::nbd
