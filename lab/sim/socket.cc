#include "sim/socket.h"

namespace tierswap::sim {
namespace {

// TCP's retransmissions: each waits twice as long as the last, and in the end it gives up.
constexpr Duration kFirstBackoff = 200ms;
constexpr Duration kLastBackoff = 15s;

}  // namespace

Socket::Ends Socket::pair(Port& near, Port& far) {
  const auto open = [](Port& port) {
    std::erase_if(port.sockets_, [](const auto& socket) { return socket.expired(); });
    auto socket = std::make_shared<Socket>(port);
    port.sockets_.push_back(socket);
    return socket;
  };
  const auto near_socket = open(near);
  const auto far_socket = open(far);
  near_socket->far_ = far_socket;
  far_socket->far_ = near_socket;
  far_socket->was_accepted_ = true;
  const uint32_t protocol = std::min(near.protocol, far.protocol);
  return {std::make_unique<Handle>(near_socket, far.name(), protocol),
          std::make_unique<Handle>(far_socket, near.name(), protocol)};
}

void Socket::when_greeted(std::unique_ptr<Handle> end, Time deadline, Port::Connected connected) {
  Handle& handle = *end;
  Socket& socket = *end->socket_;
  // The timer owns the end meanwhile, so that it is closed with its process.
  const auto held = std::make_shared<std::unique_ptr<Handle>>(std::move(end));
  socket.port_->process_.at(deadline, [held] {});
  handle.start({
      .on_message =
          [&socket, &held = *held, connected](const Bytes& /*greeting*/) {
            socket.callbacks_.reset();
            connected.set(std::move(held));
          },
      .on_close = [connected] { connected.set(fail(Code::unreachable, "reset in the handshake")); },
  });
}

void Socket::Handle::start(Callbacks callbacks) {
  socket_->callbacks_ = std::make_shared<Callbacks>(std::move(callbacks));
  for (const Packet& packet : socket_->inbox_) socket_->post_delivery(packet);
}

void Socket::Handle::send(Bytes message) {
  const Port* port = socket_->port_;
  if (!port || !port->process_.alive() || socket_->ended_) return;
  if (port->tamper && !message.empty()) port->tamper(socket_->was_accepted_, message);
  if (const auto far = socket_->far_.lock(); far && far->port_ && port->fabric_.on_send) {
    port->fabric_.on_send(*port, *far->port_, message);
  }
  socket_->send(std::move(message));
}

void Socket::close() {
  open_ = false;
  callbacks_.reset();
  if (port_ && !ended_) send(std::nullopt);
}

void Socket::send(Packet packet) {
  const Time arrival = port_->arrival_of(packet ? packet->size() : 0);
  outbox_.emplace_back(std::move(packet), arrival);
  if (!transmitting_) transmit_at(arrival);
}

void Socket::transmit_at(Time time) {
  transmitting_ = true;
  if (port_ && port_->sending.bytes_per_second > 0)
    time = std::min(time, fabric_.wire_.now() + Connection::kProgressInterval);
  fabric_.wire_.at(time, [self = shared_from_this()] { self->transmit(); });
}

void Socket::transmit() {
  transmitting_ = false;
  if (outbox_.empty()) return;
  const auto far = far_.lock();
  if (!far || !far->port_) return reset();
  if (!far->port_->powered_ || fabric_.is_cut(*port_, *far->port_)) {
    backoff_ = std::max(kFirstBackoff, 2 * backoff_);
    return backoff_ > kLastBackoff ? reset() : transmit_at(fabric_.wire_.now() + backoff_);
  }
  backoff_ = {};
  if (!far->open_ || far->ended_) {
    // What the far end has still to send, its end of stream included, is on its way.
    outbox_.clear();
    if (far->outbox_.empty()) receive(std::nullopt);
    return;
  }
  if (fabric_.wire_.now() < outbox_.front().arrival) {
    if (outbox_.front().packet) far->post_progress();
    return transmit_at(outbox_.front().arrival);
  }
  far->receive(std::move(outbox_.front().packet));
  outbox_.pop_front();
  if (!outbox_.empty()) transmit_at(outbox_.front().arrival);
}

void Socket::receive(Packet packet) {
  if (ended_) return;
  ended_ = !packet;
  inbox_.push_back(std::move(packet));
  if (callbacks_) post_delivery(inbox_.back());
}

void Socket::post_delivery(const Packet& packet) {
  if (!port_) return;
  const Time taken_in = port_->receiving.pass(port_->process_.now(), packet ? packet->size() : 0);
  port_->process_.at(taken_in, [self = shared_from_this()] { self->deliver(); });
}

void Socket::post_progress() {
  port_->process_.post([self = shared_from_this()] {
    const auto callbacks = self->callbacks_;
    if (callbacks && !self->ended_) callbacks->on_progress();
  });
}

void Socket::deliver() {
  const auto callbacks = callbacks_;  // They may destroy the connection.
  if (!callbacks || inbox_.empty()) return;
  Packet packet = std::move(inbox_.front());
  inbox_.pop_front();
  packet ? callbacks->on_message(std::move(*packet)) : callbacks->on_close();
}

void Socket::reset() {
  outbox_.clear();
  receive(std::nullopt);
  if (const auto far = far_.lock()) {
    far->outbox_.clear();
    far->receive(std::nullopt);
  }
}

void Socket::vanish() {
  outbox_.clear();
  ended_ = true;
}

void Socket::detach() {
  vanish();
  port_ = nullptr;
}

}  // namespace tierswap::sim
