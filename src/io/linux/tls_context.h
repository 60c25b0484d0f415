// What both ends of a connection demand: TLS 1.3, a certificate from the cluster's authority, and
// the same version of the protocol.
#pragma once

#include <boost/asio/ssl/context.hpp>

#include "io/linux/tls_network.h"

namespace tierswap {

Result<boost::asio::ssl::context> make_tls_context(const TlsFiles& files);

// Lets a server's callers speak HTTP/1.1 instead of our protocol.
void allow_http(SSL_CTX* context);

// The common name, by which a node is known.
Result<std::string> name_in(const X509* certificate);

// After a handshake: whether both ends speak our protocol.
Result<> check_protocol(const SSL* session);

// Why a handshake failed, and what to change.
std::string explain_handshake(const boost::system::error_code& error);

}  // namespace tierswap
