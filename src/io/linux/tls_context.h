// What both ends of a connection demand: TLS 1.3, a certificate from the cluster's authority, and
// the same version of the protocol.
#pragma once

#include "io/linux/tls_keys.h"

namespace tierswap {

Result<boost::asio::ssl::context> make_tls_context(const TlsFiles& files);

// Lets a server's callers speak HTTP/1.1 instead of our protocol.
void allow_http(SSL_CTX* context);

inline constexpr auto kWasRevoked = "its certificate was revoked; give it its new key";

// After a handshake: the other end's name, unless its certificate was revoked.
Result<std::string> certified_peer(const SSL* session, TlsKeys& keys);

// After a handshake: the version of our protocol that both ends speak, or zero.
uint32_t agreed_protocol(const SSL* session);
// Fails if there is none.
Result<> check_protocol(const SSL* session);

// Why a handshake failed, and what to change.
std::string explain_handshake(const boost::system::error_code& error);

}  // namespace tierswap
