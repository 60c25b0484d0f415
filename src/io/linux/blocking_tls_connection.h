// Whole messages over a TLS stream whose handshake is done, without an event loop. They are framed
// as in tls_connection.h.
#pragma once

#include "io/linux/tls_stream.h"
#include "io/network.h"

namespace tierswap {

std::unique_ptr<BlockingConnection> make_blocking_tls_connection(TlsStream stream,
                                                                 std::string peer);

}  // namespace tierswap
