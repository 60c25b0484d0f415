// The keys and certificates in a cluster's folder, and their renewal and revocation. Each change is
// made in the folder first. enforce() then gives the revocations to the nodes, and publish() passes
// everything on through etcd; see daemon/key_updater.h.
//
// A renewal keeps the key, so nothing secret has to travel. The earlier certificate is then still
// valid for that key. So a renewal keeps the serial number too, and one revocation covers every
// certificate of a key, from whichever copy of the folder it was made.
#pragma once

#include "admin/revocation.h"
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
  const AdminConfig& admin() const { return admin_; }
  Certificate authority() const { return authority_.certificate(); }

  Result<> renew_authority();
  Result<> renew(const std::string& name, std::chrono::days lifetime);
  // Revokes every certificate that the holder has had. Unless it is retired, it gets a new key.
  Result<> revoke(const std::string& name);
  // Tries to give that node alone a list that revokes its certificate. The folder is not changed.
  void forewarn(const std::string& name, const std::string& address) const;
  // Another copy of the folder may have given the holder a later key, which only etcd can name.
  // This revokes that too, unless it is the one here.
  Result<> revoke_published(const std::string& name);

  // Both may be repeated, and keep what was revoked from another copy of the folder. The first
  // succeeds only once each of the nodes refuses every revoked key. `revoked` is the holder whose
  // key has just been replaced, if any.
  Result<> enforce(const NodeAddresses& nodes, const std::string& revoked);
  Result<> publish();

 private:
  KeyRing(std::filesystem::path folder, AdminConfig admin, Authority authority)
      : folder_(std::move(folder)), admin_(std::move(admin)), authority_(std::move(authority)) {}

  Result<> add_holders_in(const std::filesystem::path& folder);
  std::vector<std::string> hosts_of(const std::string& name) const;
  Result<> add_revocations(Revocations more);
  Result<> write_everywhere(const std::filesystem::path& name, const std::string& contents) const;

  std::filesystem::path folder_;
  AdminConfig admin_;
  Authority authority_;
  std::map<std::string, Holder> holders_;
};

}  // namespace tierswap
