// A cluster's certificate authority. Whoever holds its key can admit nodes.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace tierswap {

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

  // `name` is "host/3", "pool/0", "etcd/1", "admin" or "scheduler". `hosts` are the names and IP
  // addresses that the certificate is also good for.
  Credentials certify(const std::string& name, const std::vector<std::string>& hosts = {}) const;

 private:
  std::shared_ptr<EVP_PKEY> key_;
  std::shared_ptr<X509> certificate_;
};

Bytes random_bytes(size_t count);

}  // namespace tierswap
