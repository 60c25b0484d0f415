// The interface to the network: authenticated connections that carry whole messages in order. Only
// the node's loop calls it, except where noted.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/future.h"
#include "base/result.h"
#include "base/shared_bytes.h"
#include "base/task.h"
#include "base/units.h"
#include "base/versions.h"
#include "io/loop.h"

namespace tierswap {

// One message in two buffers, so that a long part need not be copied.
struct SplitMessage {
  Bytes head;
  Bytes tail;
};

// Destroying a connection closes it, and is allowed inside its own callbacks.
class Connection {
 public:
  static constexpr Duration kProgressInterval = 50ms;

  struct Callbacks {
    std::function<void(Bytes message)> on_message;
    std::function<void()> on_close;  // The last callback.
    // Part of a message has arrived. It comes at most once in kProgressInterval.
    std::function<void()> on_progress = [] {};
    // May precede on_close, if the other end has refused the dates of this end's certificate.
    std::function<void()> on_refusal = [] {};
    // A connection may ask this once about a long message, when its start has arrived. If it names
    // an offset within that start, the bytes from there on are received straight into a buffer that
    // direct I/O can write from, and the message goes to on_split_message.
    std::function<std::optional<size_t>(ByteView start, size_t length)> find_tail;
    std::function<void(Bytes head, SharedBytes tail)> on_split_message;
  };

  virtual ~Connection() = default;

  // Whom the other end's certificate names: "host/3", "pool/0" or "admin".
  virtual const std::string& peer() const = 0;

  // When that certificate expires. Empty in the simulator.
  virtual std::optional<std::chrono::sys_seconds> peer_expiry() const { return {}; }

  // The newest version of the protocol that both ends speak.
  virtual uint32_t protocol() const { return kProtocolVersion; }

  // Nothing is delivered before this.
  virtual void start(Callbacks callbacks) = 0;

  // Never blocks or calls back. A peer that leaves too much unread is disconnected.
  virtual void send(Bytes message) = 0;
  // The same, but the message is encoded on the connection's own thread, if it has one.
  virtual void encode_and_send(std::move_only_function<SplitMessage()> encode) {
    SplitMessage message = encode();
    send(std::move(message.head) + message.tail);
  }

  // If it has a thread of its own: that thread's loop, and the connection as that loop may use it,
  // in place of start() and send() here. It lasts through what is posted there until this one is
  // destroyed.
  struct OnThread {
    Loop& loop;
    Connection& connection;
  };
  virtual std::optional<OnThread> on_own_thread() { return {}; }
};

// A connection for short messages that needs no loop. Any thread may use it, but one at a time.
class BlockingConnection {
 public:
  static constexpr uint64_t kMaxBytes = 16 * kKiB;  // Of a message. A longer one closes it.
  using OnMessage = std::move_only_function<void(std::optional<Bytes>)>;

  virtual ~BlockingConnection() = default;

  virtual const std::string& peer() const = 0;
  virtual bool is_open() const = 0;
  virtual void send(ByteView message) = 0;
  // Gives `then` the next message, or nothing at the deadline or once it is closed. A real thread
  // blocks, and the simulator runs `then` later. `then` may destroy the connection.
  virtual void receive(Time deadline, OnMessage then) = 0;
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
  // The same, for urgent traffic. The other end cannot tell it from any other connection.
  virtual Task<Result<std::unique_ptr<BlockingConnection>>> connect_blocking(
      std::string address) = 0;
};

}  // namespace tierswap
