#include "admin/setup/key_ring.h"

#include <fmt/core.h>

#include <thread>

#include "base/address.h"
#include "io/linux/tuning.h"
#include "registry/registry.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

bool is_blank(const std::vector<std::string>& addresses, uint32_t id) {
  return id < addresses.size() && addresses[id].empty();
}

bool is_retired(const AdminConfig& admin, const std::string& name) {
  if (const auto host = host_named(name)) return is_blank(admin.hosts, *host);
  const auto node = node_named(name);
  return node && is_blank(admin.pool_nodes, std::to_underlying(*node));
}

}  // namespace

Result<KeyRing> KeyRing::open(const ClusterFolder& folder) {
  const Result<AdminConfig> admin = folder.read_admin();
  if (!admin) return fail(admin);
  const Result<Authority> authority = folder.read_authority();
  if (!authority) return fail(authority);
  KeyRing ring(folder.path(), *admin, *authority);
  Result<> added = ring.add_holders_in(folder.path() / "keys");
  std::error_code ignored;
  for (const fs::path& node : fs::directory_iterator(folder.path() / "config", ignored)) {
    if (added) added = ring.add_holders_in(node);
  }
  if (!added) return fail(added);
  return ring;
}

// Nothing shows which of two certificates of one name is in use: the scheduler has no config here.
Result<> KeyRing::add_holders_in(const fs::path& folder) {
  std::error_code ignored;
  for (const fs::path& file : fs::directory_iterator(folder, ignored)) {
    if (file.extension() != ".crt") continue;
    const Result<Certificate> found = Certificate::read(file);
    if (!found || !found->is_signed_by(authority()) || found->has_key_of(authority())) continue;
    const std::string name = found->name().value_or("");
    const auto [holder, is_new] =
        holders_.try_emplace(name, file, *found, is_retired(admin_, name));
    if (is_new) continue;
    return fail(Code::conflict,
                fmt::format("{} and {} are both certificates of {}; move the one that is not in "
                            "use out of {}",
                            holder->second.file.string(), file.string(), name, folder_.string()));
  }
  return {};
}

Result<KeyRing::Holder> KeyRing::find(const std::string& name) const {
  if (holders_.contains(name)) return holders_.at(name);
  return fail(Code::not_found,
              fmt::format("{} has no certificate of {}; `tierswap keys ls` lists them",
                          folder_.string(), name));
}

// A host that has moved gets its new address.
std::vector<std::string> KeyRing::hosts_of(const std::string& name) const {
  if (const auto id = host_named(name); id && *id < admin_.hosts.size()) {
    if (const Result<Address> address = parse_address(admin_.hosts[*id])) return {address->host};
  }
  return hosts_in(holders_.at(name).certificate);
}

Result<> KeyRing::renew_authority() {
  authority_.renew_own();
  return write_everywhere("ca.crt", authority_.own().certificate);
}

Result<> KeyRing::renew(const std::string& name, std::chrono::days lifetime) {
  const Result<Holder> holder = find(name);
  if (!holder) return fail(holder);
  return ClusterFolder(folder_).write(
      holder->file, authority_.renew(holder->certificate, hosts_of(name), lifetime));
}

// The list comes first. If the new key did, a repeated command would miss the stolen one.
Result<> KeyRing::revoke(const std::string& name) {
  const Result<Holder> holder = find(name);
  if (!holder) return fail(holder);
  Result<> done = add_revocations({holder->certificate.serial()});
  if (!done || holder->is_retired) return done;
  const Credentials fresh = authority_.certify(name, hosts_of(name));
  done = ClusterFolder(folder_).write(fs::path(holder->file).replace_extension("key"), fresh.key);
  return done ? ClusterFolder(folder_).write(holder->file, fresh.certificate) : done;
}

void KeyRing::forewarn(const std::string& name, const std::string& address) const {
  Result<Revocations> revoked = read_revocations(folder_ / "keys/ca.crt");
  if (!revoked) return;
  revoked->insert(holders_.at(name).certificate.serial());
  give_revocations(admin_, {{name, address}}, authority_.revocation_list(*revoked), name);
}

Result<> KeyRing::revoke_published(const std::string& name) {
  LinuxLoop loop;
  const auto etcd = EtcdGateway::make(loop, admin_.etcd_options());
  if (!etcd) return fail(etcd);
  Registry registry(**etcd);
  const Result<pb::KeyRecord> record = loop.run(registry.keys(name));
  if (failed_with(record, Code::corrupt)) return {};
  if (!record) return fail(record);
  const Result<Certificate> found = Certificate::parse(record->certificate());
  const Result<Certificate> own = Certificate::read(holders_.at(name).file);
  if (!found || !found->is_signed_by(authority()) || found->name() != name ||
      (own && own->has_key_of(*found)))
    return {};
  return add_revocations({found->serial()});
}

// A node takes only a list that includes its own. So if it has revocations that this folder lacks,
// they are added here, and every node is asked again.
Result<> KeyRing::enforce(const NodeAddresses& nodes, const std::string& revoked) {
  const std::string list = read_file(folder_ / "keys/ca.crl");
  const Result<Revocations> wanted = read_revocations(folder_ / "keys/ca.crt");
  if (!wanted) return fail(wanted);
  Revocations known;
  std::string unconfirmed;
  for (const auto& [node, answer] : give_revocations(admin_, nodes, list, revoked)) {
    const Revocations held =
        authority().parse_revocations(answer.value_or("")).value_or(Revocations());
    known.insert(held.begin(), held.end());
    if (answer && std::ranges::includes(held, *wanted)) continue;
    // A host that is about to move is stopped. It gets the list along with its new key.
    if (!answer && node == revoked && host_named(node)) continue;
    unconfirmed += fmt::format("\n  {}: {}", node,
                               answer ? "it cannot write its ca.crl" : answer.error().message);
  }
  if (!std::ranges::includes(*wanted, known)) {
    const Result<> added = add_revocations(known);
    return added ? enforce(nodes, revoked) : added;
  }
  if (!unconfirmed.empty()) {
    return fail(
        Code::unreachable,
        "these nodes have not confirmed, and may still accept a revoked key:" + unconfirmed);
  }
  std::this_thread::sleep_for(tuning::kKeyFileCheckInterval);  // Each listener reads the file anew.
  return {};
}

Result<> KeyRing::publish() {
  LinuxLoop loop;
  const auto etcd = EtcdGateway::make(loop, admin_.etcd_options());
  if (!etcd) return fail(etcd);
  Registry registry(**etcd);
  Result<pb::KeyRecord> record = loop.run(registry.keys(Registry::kAuthority));
  if (failed_with(record, Code::corrupt)) record = pb::KeyRecord();
  if (!record) return fail(record);
  Result<> done =
      add_revocations(authority().parse_revocations(record->revocations()).value_or(Revocations()));
  record->set_certificate(authority_.own().certificate);
  record->set_revocations(read_file(folder_ / "keys/ca.crl"));
  if (done) done = loop.run(registry.put_keys(Registry::kAuthority, *record));
  const Revocations revoked = read_revocations(folder_ / "keys/ca.crt").value_or(Revocations());
  for (const auto& [name, holder] : holders_) {
    if (!done || holder.is_retired) continue;
    // Another folder has replaced this key, and only etcd can tell a revocation of the new one.
    if (const auto held = Certificate::read(holder.file); held && revoked.contains(held->serial()))
      continue;
    pb::KeyRecord own;
    own.set_certificate(read_file(holder.file));
    done = loop.run(registry.put_keys(name, own));
  }
  return done;
}

Result<> KeyRing::add_revocations(Revocations more) {
  Result<Revocations> revoked = read_revocations(folder_ / "keys/ca.crt");
  if (!revoked) return fail(revoked);
  if (std::ranges::includes(*revoked, more)) return {};
  revoked->merge(more);
  return write_everywhere("ca.crl", authority_.revocation_list(*revoked));
}

Result<> KeyRing::write_everywhere(const fs::path& name, const std::string& contents) const {
  std::set<fs::path> folders = {folder_ / "keys"};
  for (const auto& [holder_name, holder] : holders_) folders.insert(holder.file.parent_path());
  for (const fs::path& folder : folders) {
    if (Result<> written = ClusterFolder(folder_).write(folder / name, contents); !written)
      return written;
  }
  return {};
}

}  // namespace tierswap
