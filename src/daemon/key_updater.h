// Copies what `tierswap keys` has published in etcd into a node's files: its renewed certificate,
// the authority's, and the revocation list. Every TLS context follows those files. It also warns
// before a certificate expires. It belongs to the loop of its KeyValue.
//
// It trusts etcd with nothing. It takes only what the authority has signed, a certificate only for
// the key that it has and if it is no older, and a list only if that revokes more.
#pragma once

#include "daemon/metrics.h"
#include "io/linux/certificate.h"
#include "io/linux/tls_network.h"
#include "registry/registry.h"

namespace tierswap {

class KeyUpdater {
 public:
  KeyUpdater(Loop& loop, KeyValue& etcd, TlsFiles files, std::string node);

  MetricSet metrics() const;

 private:
  Task<> update_loop();
  Task<> warning_loop();
  void update_certificate(const std::filesystem::path& file, const std::string& offered);
  void update_revocations(const std::string& offered);
  void install(const std::filesystem::path& file, const std::string& contents);
  void summarize_files();

  Loop& loop_;
  Registry registry_;
  TlsFiles files_;
  std::string node_;
  std::string last_error_;
  std::string summarized_;           // The files' contents, from which the next two were taken.
  std::chrono::sys_seconds expiry_;  // Of the node's certificate, or the authority's if earlier.
  size_t revoked_ = 0;
  Scope scope_;
};

}  // namespace tierswap
