// The network for Linux: TCP and TLS 1.3, with both ends certified by the cluster's own authority.
// A peer's name is its certificate's common name. Addresses are "host:port" or "[v6]:port".
#pragma once

#include <filesystem>

#include "io/linux/linux_loop.h"
#include "io/network.h"

namespace tierswap {

// PEM files.
struct TlsFiles {
  std::filesystem::path ca;
  std::filesystem::path certificate;
  std::filesystem::path key;
  bool accepts_revoked = false;  // Only to tell a node that its own key has been revoked.
};

// Fails unless the certificate is made out to `name`. Other nodes identify this one by its
// certificate, so they would refuse a node whose config gives it another name.
Result<> check_identity(const TlsFiles& files, const std::string& name);

struct TlsNetworkOptions {
  // Just under half of these serve the urgent connections that it accepts, and the others
  // all bulk ones. The loop serves those that have no thread.
  size_t io_threads = 0;
  // With this, listeners also take callers that speak HTTP, and hand them to it. Their connections
  // carry a stream of bytes, not messages.
  Network::Acceptor accept_http;
};

Result<std::unique_ptr<Network>> make_tls_network(LinuxLoop& loop, const TlsFiles& files,
                                                  TlsNetworkOptions options = {});

}  // namespace tierswap
