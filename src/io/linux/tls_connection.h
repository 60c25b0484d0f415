// Whole messages over a TLS stream whose handshake is done. Each is sent after its length, in four
// bytes. Memory follows the bytes that have arrived, never a length that the peer claims.
#pragma once

#include "io/linux/tls_keys.h"
#include "io/linux/tls_stream.h"
#include "io/network.h"

namespace tierswap {

// Without framing, bytes are sent as they are, and a "message" is whatever has arrived.
enum class Framing : uint8_t { messages, none };

// Fails if the other end's certificate has no name or was revoked. A later revocation closes it.
Result<std::unique_ptr<Connection>> make_tls_connection(TlsStream stream, Framing framing,
                                                        std::shared_ptr<TlsKeys> keys);

}  // namespace tierswap
