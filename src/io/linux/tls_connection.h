// Whole messages over a TLS stream whose handshake is done. Each is sent after its length, in four
// bytes. Memory follows the bytes that have arrived, never a length that the peer claims.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>

#include "io/network.h"

namespace tierswap {

using TlsStream = boost::asio::ssl::stream<boost::asio::ip::tcp::socket>;

std::unique_ptr<Connection> make_tls_connection(TlsStream stream, std::string peer);

}  // namespace tierswap
