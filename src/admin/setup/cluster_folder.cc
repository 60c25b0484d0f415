#include "admin/setup/cluster_folder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/fsuid.h>
#include <sys/stat.h>

#include "base/address.h"
#include "daemon/files.h"
#include "registry/registry.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

void apply_nvm_plan(const ClusterPlan& plan, StorageConfig& config) {
  config.nvm_read_us = plan.nvm_read_latency / 1us;
  config.nvm_write_us = plan.nvm_write_latency / 1us;
  config.nvm_direct = plan.nvm_direct;
}

// Reading a config makes its paths absolute. Those within the folder are made relative again, so
// that the folder can still be moved or copied.
Result<> write_admin(const ClusterFolder& folder, AdminConfig admin) {
  const fs::path home =
      fs::absolute(admin_config_file(folder.path())).parent_path().lexically_normal();
  for (TlsFiles* files : {&admin.tls, &admin.etcd_tls}) {
    for (fs::path* path : {&files->ca, &files->certificate, &files->key}) {
      const fs::path within = path->lexically_relative(home);
      if (!within.empty() && *within.begin() != "..") *path = within;
    }
  }
  return folder.write(admin_config_file(folder.path()), render_config(admin));
}

Result<Fd> lock_folder(const fs::path& path) {
  Fd folder(::open((path / ".").c_str(), O_RDONLY | O_CLOEXEC));
  if (folder && ::flock(folder.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK)
    fmt::print(stderr, "Waiting for another command that changes {}.\n", path.string());
  if (!folder || ::flock(folder.get(), LOCK_EX) != 0)
    return fail_errno("cannot lock " + path.string());
  return folder;
}

}  // namespace

HostConfig host_config(const ClusterPlan& plan) {
  HostConfig config;
  apply_nvm_plan(plan, config);
  config.nvm = plan.host_nvm;
  config.dram = plan.host_dram;
  config.overbook = plan.overbook;
  config.threads = plan.threads;
  config.guest_group = plan.guest_group;
  if (!plan.sharing.empty()) config.sharing = plan.sharing;
  if (!plan.policy.empty()) config.policy = plan.policy;
  return config;
}

PoolNodeConfig pool_node_config(const ClusterPlan& plan) {
  PoolNodeConfig config;
  apply_nvm_plan(plan, config);
  config.nvm = plan.pool_node_nvm;
  config.threads = plan.pool_node_threads;
  config.nvm_acts_as = plan.pool_node_acts_as;
  return config;
}

std::string new_cluster_name(const std::string& stem) {
  const Bytes random = random_bytes(4);
  return fmt::format("{}-{:02x}", stem,
                     fmt::join(std::vector<uint8_t>(random.begin(), random.end()), ""));
}

fs::path ClusterFolder::config_file(const Role& role, uint32_t id) const {
  return path_ / "config" / fmt::format("{}{}", role.name, id) / (role.command + ".toml");
}

bool ClusterFolder::holds_cluster() const {
  std::error_code ignored;
  return fs::exists(admin_config_file(path_), ignored);
}

Result<Fd> ClusterFolder::lock() const {
  if (const Result<AdminConfig> admin = read_admin(); !admin) return fail(admin);
  return lock_folder(path_);
}

Result<Fd> ClusterFolder::lock_for_new_cluster() const {
  std::error_code error;
  fs::create_directories(path_ / ".", error);
  if (error)
    return fail(Code::io, fmt::format("cannot write {}: {}", path_.string(), error.message()));
  Result<Fd> locked = lock_folder(path_);
  if (!locked || !holds_cluster()) return locked;
  return fail(Code::conflict,
              path_.string() + " already holds a cluster's keys; name a new folder");
}

// The owner may have no access, as when root has unpacked a backup in its own home.
Result<> ClusterFolder::write(const fs::path& file, ByteView contents) const {
  struct stat admin{};
  if (::geteuid() == 0 && ::stat(admin_config_file(path_).c_str(), &admin) == 0 &&
      admin.st_uid != 0) {
    ::setfsgid(admin.st_gid);
    ::setfsuid(admin.st_uid);
    const bool is_written = write_file(file, contents).has_value();
    ::setfsuid(::geteuid());
    ::setfsgid(::getegid());
    if (is_written) return {};
  }
  return write_file(file, contents);
}

Result<Authority> ClusterFolder::read_authority() const {
  for (const fs::path& file : {path_ / "keys/ca.crt", path_ / "keys/ca.key"}) {
    if (::access(file.c_str(), R_OK) != 0 && errno != ENOENT)
      return fail_errno("cannot read " + file.string());
  }
  return Authority::load({read_file(path_ / "keys/ca.crt"), read_file(path_ / "keys/ca.key")});
}

Result<> ClusterFolder::remove(const Role& role, uint32_t id) const {
  const Result<Fd> locked = lock();
  if (!locked) return fail(locked);
  Result<AdminConfig> admin = read_admin();
  if (!admin) return fail(admin);
  auto& addresses = role.name == kHostRole.name ? admin->hosts : admin->pool_nodes;
  // The node may have been added from another copy of this folder.
  if (id >= addresses.size()) addresses.resize(id + 1);
  addresses[id].clear();
  return write_admin(*this, *admin);
}

ClusterDraft ClusterDraft::create(ClusterFolder folder, const std::string& cluster) {
  ClusterDraft draft(std::move(folder), Authority::create(cluster), {});
  draft.is_new_ = true;
  const fs::path& home = draft.folder_.path();
  draft.files_[home / "keys/ca.key"] = draft.authority_.own().key;
  draft.admin_.cluster = cluster;
  draft.admin_.tls = draft.add_keys(home, "keys/admin", draft.authority_.certify("admin"));
  draft.add_keys(home, "keys/scheduler", draft.authority_.certify("scheduler"));
  return draft;
}

Result<ClusterDraft> ClusterDraft::open(ClusterFolder folder) {
  const Result<AdminConfig> admin = folder.read_admin();
  if (!admin) return fail(admin);
  const Result<Authority> authority = folder.read_authority();
  if (!authority) return fail(authority);
  const Result<Revocations> revoked = read_revocations(folder.path() / "keys/ca.crt");
  if (!revoked) return fail(revoked);
  ClusterDraft draft(std::move(folder), *authority, *admin);
  draft.revoked_ = *revoked;
  if (admin->has_external_etcd()) {
    if (const Result<> read = draft.read_etcd_keys(admin->etcd_tls); !read) return fail(read);
  }
  return draft;
}

Result<> ClusterDraft::use_external_etcd(std::vector<std::string> addresses,
                                         const TlsFiles& files) {
  admin_.etcd = std::move(addresses);
  if (Result<> read = read_etcd_keys(files); !read) return read;
  admin_.etcd_tls = add_etcd_keys(folder_.path(), "keys");
  return {};
}

void ClusterDraft::add(HostConfig host) {
  host.id = admin_.hosts.size();
  admin_.hosts.push_back(host.address());
  host.secret = add_file(kHostRole, host.id, "host.secret", random_bytes(kSecretBytes));
  host.mount_note = "host.mount";
  host.has_pool = !admin_.pool_nodes.empty();
  // The API's clients check the address. A malformed one is reported when the config is checked.
  const std::string machine = parse_address(host.address()).value_or(Address{"-"}).host;
  add_node(kHostRole, std::move(host), {machine});
}

void ClusterDraft::add(PoolNodeConfig node) {
  node.id = admin_.pool_nodes.size();
  if (node.id >= kMaxPoolNodeNumbers && first_error_) {
    first_error_ = fail(
        Code::no_space,
        fmt::format("a cluster can have {} pool nodes in its life, counting those that were "
                    "removed; to replace a machine, start its node on the new one with an empty "
                    "disk",
                    kMaxPoolNodeNumbers));
  }
  admin_.pool_nodes.push_back(node.address());
  node.mount_note = "pool-node.mount";
  add_node(kPoolRole, std::move(node));
}

fs::path ClusterDraft::add_file(const Role& role, uint32_t id, fs::path name, Bytes contents) {
  files_[folder_.config_file(role, id).replace_filename(name)] = std::move(contents);
  return name;
}

// admin.toml is written last, because its presence says that the rest is there. Every file is
// synced, since a host's secret must be durable before any page is encrypted with it.
Result<> ClusterDraft::write() const {
  if (!first_error_) return first_error_;
  const Result<Fd> locked = is_new_ ? folder_.lock_for_new_cluster() : Fd();
  if (!locked) return fail(locked);
  // admin.toml may be missing or old, and a key or a secret that is there may be the only copy.
  for (const auto& [file, contents] : files_) {
    if (std::error_code absent; !fs::exists(file, absent) || read_file(file) == contents) continue;
    return fail(Code::conflict,
                fmt::format("{} exists, although admin.toml does not account for it. Put the "
                            "newest admin.toml back. If an interrupted command left that file, "
                            "and no node has used it, move its folder away",
                            file.string()));
  }
  for (const auto& [file, contents] : files_) {
    if (Result<> written = folder_.write(file, contents); !written) return written;
  }
  return write_admin(folder_, admin_);
}

// Returns the files' paths relative to `home`.
TlsFiles ClusterDraft::add_keys(const fs::path& home, const fs::path& stem,
                                const Credentials& credentials) {
  TlsFiles names{stem.parent_path() / "ca.crt", stem.string() + ".crt", stem.string() + ".key"};
  files_[home / names.ca] = authority_.own().certificate;
  files_[home / revocation_file(names.ca)] = authority_.revocation_list(revoked_);
  files_[home / names.certificate] = credentials.certificate;
  files_[home / names.key] = credentials.key;
  return names;
}

Result<> ClusterDraft::read_etcd_keys(const TlsFiles& files) {
  // Making a client checks the addresses and the files, and does not connect.
  LinuxLoop loop;
  if (const auto client = EtcdGateway::make(loop, {admin_.etcd, files, admin_.cluster, files.ca});
      !client)
    return fail(client);
  etcd_ca_ = read_file(files.ca);
  etcd_client_ = {read_file(files.certificate), read_file(files.key)};
  return {};
}

// Returns the files' paths relative to `home`.
TlsFiles ClusterDraft::add_etcd_keys(const fs::path& home, const fs::path& folder) {
  TlsFiles names{folder / "etcd-ca.crt", folder / "etcd-client.crt", folder / "etcd-client.key"};
  files_[home / names.ca] = etcd_ca_;
  files_[home / names.certificate] = etcd_client_.certificate;
  files_[home / names.key] = etcd_client_.key;
  return names;
}

void ClusterDraft::add_access(const Role& role, NodeConfig& config,
                              const std::vector<std::string>& hosts) {
  const fs::path home = folder_.config_file(role, config.id).parent_path();
  const std::string name = fmt::format("{}/{}", role.name, config.id);
  config.cluster = admin_.cluster;
  config.etcd = admin_.etcd;
  config.tls = add_keys(home, role.command, authority_.certify(name, hosts));
  config.etcd_tls = admin_.has_external_etcd() ? add_etcd_keys(home, {}) : TlsFiles{};
}

void ClusterDraft::add_config(const Role& role, uint32_t id, std::string text,
                              const Result<>& valid) {
  files_[folder_.config_file(role, id)] = std::move(text);
  if (valid || !first_error_) return;
  first_error_ =
      fail(Code::invalid, fmt::format("{}/{}: {}", role.name, id, valid.error().message));
}

}  // namespace tierswap
