// The keys and certificates in a cluster's folder, and their renewal and revocation. Each change is
// made in the folder first. publish() then passes it on through etcd; see daemon/key_updater.h.
//
// A renewal keeps the key, so nothing secret has to travel. The earlier certificate is then still
// valid for that key. So a renewal keeps the serial number too, and one revocation covers every
// certificate of a key, from whichever copy of the folder it was made.
#pragma once

#include "admin/setup/cluster_folder.h"

namespace tierswap {

class KeyRing {
 public:
  // A node, the operator or the scheduler.
  struct Holder {
    std::filesystem::path file;  // Of the certificate. The key lies beside it.
    Certificate certificate;
    bool is_retired = false;
  };

  static Result<KeyRing> open(const ClusterFolder& folder);

  const std::map<std::string, Holder>& holders() const { return holders_; }  // By name.
  Result<Holder> find(const std::string& name) const;
  Certificate authority() const { return authority_.certificate(); }

  Result<> renew_authority();
  Result<> renew(const std::string& name, std::chrono::days lifetime);
  // Revokes every certificate that the holder has had. Unless it is retired, it gets a new key.
  Result<> revoke(const std::string& name);
  // May be repeated. It keeps what was revoked from another copy of the folder.
  Result<> publish();

 private:
  KeyRing(std::filesystem::path folder, AdminConfig admin, Authority authority)
      : folder_(std::move(folder)), admin_(std::move(admin)), authority_(std::move(authority)) {}

  void add_holders_in(const std::filesystem::path& folder);
  std::vector<std::string> hosts_of(const std::string& name) const;
  std::optional<Certificate> published_certificate(const std::string& name) const;
  Result<> add_revocations(Revocations more);
  Result<> write_everywhere(const std::filesystem::path& name, const std::string& contents) const;

  std::filesystem::path folder_;
  AdminConfig admin_;
  Authority authority_;
  std::map<std::string, Holder> holders_;
};

}  // namespace tierswap
