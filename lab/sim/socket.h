// One end of a simulated connection, as the kernel holds it: it lives on after its Connection is
// destroyed, until what it has to send is delivered.
#pragma once

#include <deque>

#include "sim/fabric.h"

namespace tierswap::sim {

class Socket : public std::enable_shared_from_this<Socket> {
 public:
  class Handle;
  using Ends = std::pair<std::unique_ptr<Handle>, std::unique_ptr<Handle>>;

  static Ends pair(Port& near, Port& far);
  // Hands the end over once its first message has come, or closes it at the deadline.
  static void when_greeted(std::unique_ptr<Handle> end, Time deadline, Port::Connected connected);

  explicit Socket(Port& port) : port_(&port), fabric_(port.fabric_) {}

  void reset();   // Both ends close.
  void vanish();  // This end is forgotten, without a word to the other.
  void detach();  // The same, and the port is going away.

 private:
  using Packet = std::optional<Bytes>;  // Empty: the end of the stream.
  struct Departure {
    Packet packet;
    Time arrival;
  };

  void send(Packet packet);
  void transmit_at(Time time);
  void transmit();
  void receive(Packet packet);
  void post_delivery(const Packet& packet);
  void post_progress();
  void deliver();
  void close();

  Port* port_;
  Fabric& fabric_;
  std::weak_ptr<Socket> far_;
  std::deque<Departure> outbox_;
  std::deque<Packet> inbox_;
  std::shared_ptr<Connection::Callbacks> callbacks_;
  Duration backoff_{};
  bool was_accepted_ = false;
  bool transmitting_ = false;
  bool open_ = true;    // Its Connection exists.
  bool ended_ = false;  // Nothing more enters the inbox.
};

class Socket::Handle final : public Connection {
 public:
  Handle(std::shared_ptr<Socket> socket, std::string peer, uint32_t protocol)
      : socket_(std::move(socket)), peer_(std::move(peer)), protocol_(protocol) {}
  ~Handle() override { socket_->close(); }

  const std::string& peer() const override { return peer_; }
  uint32_t protocol() const override { return protocol_; }
  void start(Callbacks callbacks) override;
  void send(Bytes message) override;

 private:
  friend class Socket;
  std::shared_ptr<Socket> socket_;
  std::string peer_;
  uint32_t protocol_;
};

}  // namespace tierswap::sim
