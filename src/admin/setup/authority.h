// A cluster's certificate authority. Whoever holds its key can admit nodes.
#pragma once

#include <vector>

#include "base/units.h"
#include "io/linux/certificate.h"

namespace tierswap {

inline constexpr std::chrono::days kCertificateLifetime{3650};

// Both in PEM.
struct Credentials {
  std::string certificate;
  std::string key;
};

class Authority {
 public:
  static Authority create(const std::string& cluster);
  static Result<Authority> load(const Credentials& own);

  Credentials own() const;
  Certificate certificate() const { return Certificate(certificate_.get()); }
  // It keeps its name and key, so all that it has signed stays valid.
  void renew_own();

  // `name` is "host/3", "pool/0", "etcd/1", "admin" or "scheduler". `hosts` are the names and IP
  // addresses that the certificate is also good for.
  Credentials certify(const std::string& name, const std::vector<std::string>& hosts = {}) const;
  // A new certificate for the same name, key and serial number. This and the next are in PEM.
  std::string renew(const Certificate& earlier, const std::vector<std::string>& hosts,
                    std::chrono::days lifetime) const;
  std::string revocation_list(const Revocations& serials) const;

 private:
  std::string issue(const std::string& name, EVP_PKEY* key, const std::vector<std::string>& hosts,
                    std::chrono::days lifetime, uint64_t serial) const;

  std::shared_ptr<EVP_PKEY> key_;
  std::shared_ptr<X509> certificate_;
};

// The `hosts` that a certificate was made for.
std::vector<std::string> hosts_in(const Certificate& certificate);

Bytes random_bytes(size_t count);

}  // namespace tierswap
