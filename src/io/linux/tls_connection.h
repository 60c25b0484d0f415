// Whole messages over a TLS stream whose handshake is done. Each is sent after its length, in four
// bytes. Memory follows the bytes that have arrived, never a length that the peer claims.
#pragma once

#include "io/linux/tls_stream.h"
#include "io/network.h"

namespace tierswap {

std::unique_ptr<Connection> make_tls_connection(TlsStream stream, std::string peer);

}  // namespace tierswap
