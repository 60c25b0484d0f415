// Whole messages over a TLS stream whose handshake is done. Each is sent after its length, in four
// bytes. Memory follows the bytes that have arrived, never a length that the peer claims.
#pragma once

#include "io/linux/tls_keys.h"
#include "io/linux/tls_stream.h"
#include "io/network.h"

namespace tierswap {

// Without framing, bytes are sent as they are, and a "message" is whatever has arrived.
enum class Framing : uint8_t { messages, none };

class TlsConnection final : public Connection {
 public:
  TlsConnection(TlsStream stream, Framing framing, std::shared_ptr<TlsKeys> keys, std::string peer);
  ~TlsConnection() override;

  const std::string& peer() const override { return peer_; }
  std::optional<std::chrono::sys_seconds> peer_expiry() const override;
  uint32_t protocol() const override;
  void start(Callbacks callbacks) override;
  void send(Bytes message) override;
  void encode_and_send(std::move_only_function<SplitMessage()> encode) override;

  // While it is paused it reads no more from the socket, but delivers what it has read already.
  void pause();
  void resume();

 private:
  class State;

  std::shared_ptr<State> state_;
  const std::string peer_;
};

// Fails if the other end's certificate has no name or was revoked. A later revocation closes it.
Result<std::unique_ptr<Connection>> make_tls_connection(TlsStream stream, Framing framing,
                                                        std::shared_ptr<TlsKeys> keys);

}  // namespace tierswap
