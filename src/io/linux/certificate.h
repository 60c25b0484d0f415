// X.509 certificates and revocation lists, as far as a node reads them. admin/setup/authority.h
// makes them. A Certificate is an immutable value, which any thread may use.
#pragma once

#include <openssl/types.h>

#include <chrono>
#include <filesystem>
#include <memory>
#include <set>

#include "base/result.h"

namespace tierswap {

// The serial numbers of the certificates that have been revoked.
using Revocations = std::set<uint64_t>;

class Certificate {
 public:
  static Result<Certificate> parse(const std::string& pem);
  static Result<Certificate> read(const std::filesystem::path& file);
  explicit Certificate(X509* shared);

  X509* native() const { return x509_.get(); }
  // Zero if it does not fit, which is never so for one that the cluster's authority has issued.
  uint64_t serial() const;
  Result<std::string> name() const;  // The common name, by which a node is known.
  std::chrono::sys_seconds start() const;
  std::chrono::sys_seconds expiry() const;

  bool is_signed_by(const Certificate& authority) const;
  bool has_key_of(const Certificate& other) const;

  // Of an authority. Fails unless it has signed the list.
  Result<Revocations> parse_revocations(const std::string& pem) const;

 private:
  std::shared_ptr<X509> x509_;
};

// Whether the text is exactly what OpenSSL writes for one certificate, or for one revocation list.
// Parsing looks only at the first, but TLS trusts every authority in a file.
bool is_one_certificate(const std::string& pem);
bool is_one_revocation_list(const std::string& pem);

// The revocation list lies beside the authority's certificate: ca.crl beside ca.crt.
std::filesystem::path revocation_file(std::filesystem::path authority_file);
// Without that file, nothing is revoked.
Result<Revocations> read_revocations(const std::filesystem::path& authority_file);

// Empty if the file cannot be read.
std::string read_file(const std::filesystem::path& file);

}  // namespace tierswap
