// The simulated network, which behaves as TLS over TCP does. A cut holds messages back and delivers
// them late, even those of a process that has died since. Corrupt bytes break the connection, so
// they are a reset. The fabric outlives its ports, and a port the connections made through it.
#pragma once

#include <set>

#include "io/network.h"
#include "sim/bandwidth.h"
#include "sim/process.h"

namespace tierswap::sim {

class Port;
class Socket;

class Fabric {
 public:
  // `wire` is a process that never stops; messages travel on it.
  Fabric(Process& wire, Random& random) : wire_(wire), random_(random) {}

  // One way. Cuts add up, and each mend() undoes one.
  void cut(const Port& from, const Port& to) { cuts_.insert({&from, &to}); }
  void mend(const Port& from, const Port& to);
  void mend_all() { cuts_.clear(); }
  bool is_cut(const Port& from, const Port& to) const { return cuts_.contains({&from, &to}); }

  Duration latency = 30us;  // One way; a message takes up to twice this.
  std::function<void(const Port& from, const Port& to, ByteView message)> on_send;

 private:
  friend class Port;
  friend class Socket;

  struct Listening {
    Port* port;
    Network::Acceptor acceptor;
  };

  Process& wire_;
  Random& random_;
  std::map<std::string, Listening> listening_;  // By address.
  std::multiset<std::pair<const Port*, const Port*>> cuts_;
};

// One machine's side of the fabric. Its certificate bears the name of its process.
class Port final : public Network {
 public:
  Port(Fabric& fabric, Process& process) : fabric_(fabric), process_(process) {}
  Port(const Port&) = delete;
  ~Port() override;

  Result<std::unique_ptr<Listener>> listen(const std::string& address, Acceptor acceptor) override;
  Future<Result<std::unique_ptr<Connection>>> connect(const std::string& address,
                                                      Traffic traffic) override;
  Task<Result<std::unique_ptr<BlockingConnection>>> connect_blocking(std::string address) override;

  const std::string& name() const { return process_.name(); }
  size_t connections() { return live_sockets().size(); }

  // Breaks every connection, and drops what was on its way. Both ends are told.
  void reset_connections();
  // As above, but the far ends learn of it only when they send to the machine once it is back.
  void lose_power();
  void regain_power();

  // For a test that breaks into this machine: it may change each message that the machine sends.
  std::function<void(bool is_reply, Bytes& message)> tamper;
  uint32_t protocol = kProtocolVersion;  // The newest that its later connections offer.
  Duration extra_latency{};              // On all that it sends.
  Bandwidth sending;
  Bandwidth receiving;

 private:
  friend class Socket;
  using Connected = Promise<Result<std::unique_ptr<Connection>>>;

  void try_connect(const std::string& address, const Connected& connected);
  Time arrival_of(uint64_t bytes);
  std::vector<std::shared_ptr<Socket>> live_sockets();

  Fabric& fabric_;
  Process& process_;
  std::vector<std::weak_ptr<Socket>> sockets_;
  std::vector<std::shared_ptr<Socket>> unpowered_;  // Kept, so that they stay silent.
  bool powered_ = true;
};

}  // namespace tierswap::sim
