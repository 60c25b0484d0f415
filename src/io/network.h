// The interface to the network: authenticated connections that carry whole messages in order. Only
// the node's loop calls it.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/future.h"
#include "base/result.h"
#include "base/units.h"

namespace tierswap {

// Destroying a connection closes it, and is allowed inside its own callbacks.
class Connection {
 public:
  struct Callbacks {
    std::function<void(Bytes message)> on_message;
    std::function<void()> on_close;  // The last callback.
  };

  virtual ~Connection() = default;

  // Whom the other end's certificate names: "host/3", "pool/0" or "admin".
  virtual const std::string& peer() const = 0;

  // When that certificate expires. Empty in the simulator.
  virtual std::optional<std::chrono::sys_seconds> peer_expiry() const { return {}; }

  // Nothing is delivered before this.
  virtual void start(Callbacks callbacks) = 0;

  // Never blocks or calls back. A peer that leaves too much unread is disconnected.
  virtual void send(Bytes message) = 0;
};

// Destroying a listener stops it.
class Listener {
 public:
  virtual ~Listener() = default;
};

// Guests wait for urgent traffic, so both ends keep it ahead of bulk traffic.
enum class Traffic : uint8_t { urgent, bulk };

class Network {
 public:
  using Acceptor = std::function<void(std::unique_ptr<Connection>)>;

  virtual ~Network() = default;

  virtual Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                                   Acceptor acceptor) = 0;

  // Gives up by itself, within about half a second if the address is silent.
  virtual Future<Result<std::unique_ptr<Connection>>> connect(const std::string& address,
                                                              Traffic traffic) = 0;
};

}  // namespace tierswap
