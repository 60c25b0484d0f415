#include "admin/folder.h"

#include <fmt/format.h>

#include <fstream>
#include <map>

#include "base/address.h"
#include "daemon/files.h"
#include "etcd/command_line.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

std::string read_file(const fs::path& file) {
  std::ifstream in(file);
  return {std::istreambuf_iterator<char>(in), {}};
}

void apply_nvm_plan(const ClusterPlan& plan, StorageConfig& config) {
  config.nvm_read_us = plan.nvm_read_latency / 1us;
  config.nvm_write_us = plan.nvm_write_latency / 1us;
  config.nvm_direct = plan.nvm_direct;
}

// Reading a config makes its paths absolute. Those within the folder are made relative again, so
// that the folder can still be moved or copied.
Result<> write_admin(const ClusterFolder& folder, AdminConfig admin) {
  const fs::path home = fs::absolute(folder.admin_file()).parent_path().lexically_normal();
  for (TlsFiles* files : {&admin.tls, &admin.etcd_tls}) {
    for (fs::path* path : {&files->ca, &files->certificate, &files->key}) {
      const fs::path within = path->lexically_relative(home);
      if (!within.empty() && *within.begin() != "..") *path = within;
    }
  }
  return write_file(folder.admin_file(), render_config(admin));
}

// Gathers a cluster's files, so that none is written unless every config is sound.
class Draft {
 public:
  Draft(const ClusterFolder& folder, Authority authority, AdminConfig admin)
      : folder_(folder), authority_(std::move(authority)), admin_(std::move(admin)) {}

  void add_admin_keys() {
    const fs::path home = folder_.admin_file().parent_path();
    files_[home / "keys/ca.key"] = authority_.own().key;
    admin_.tls = add_keys(home, "keys/admin", authority_.certify("admin"));
  }

  void add(HostConfig host) {
    host.id = admin_.hosts.size();
    admin_.hosts.push_back(host.address());
    host.secret = "host.secret";
    files_[folder_.config_file(kHostRole, host.id).replace_filename(host.secret)] =
        random_bytes(kSecretBytes);
    host.mount_note = "host.mount";
    add_node(kHostRole, host);
  }

  void add(PoolNodeConfig node) {
    node.id = admin_.pool_nodes.size();
    admin_.pool_nodes.push_back(node.address());
    node.mount_note = "pool-node.mount";
    add_node(kPoolRole, node);
  }

  void add(EtcdMemberConfig member) {
    member.first_start = "etcd-member.first-start";
    files_[folder_.config_file(kEtcdRole, member.id).replace_filename(member.first_start)] = "";
    const auto host = [](const std::string& address) {
      return parse_address(address).value_or(Address{"-"}).host;
    };
    add_node(kEtcdRole, member,
             {kEtcdPeerName, host(admin_.etcd[member.id]), host(member.peers[member.id])});
  }

  // The admin's file comes last: it says that the rest is there. A host's secret must be durable
  // before any page is encrypted with it.
  Result<> write() const {
    if (!soundness_) return soundness_;
    for (const auto& [file, contents] : files_) {
      if (Result<> written = write_file(file, contents); !written) return written;
    }
    return write_admin(folder_, admin_);
  }

 private:
  TlsFiles add_keys(const fs::path& home, const fs::path& stem, const Credentials& credentials) {
    TlsFiles names{stem.parent_path() / "ca.crt", stem.string() + ".crt", stem.string() + ".key"};
    files_[home / names.ca] = authority_.own().certificate;
    files_[home / names.certificate] = credentials.certificate;
    files_[home / names.key] = credentials.key;
    return names;
  }

  void add_node(const Role& role, auto& config, const std::vector<std::string>& hosts = {}) {
    const std::string name = fmt::format("{}/{}", role.name, config.id);
    const fs::path file = folder_.config_file(role, config.id);
    config.cluster = admin_.cluster;
    config.etcd = admin_.etcd;
    config.tls = add_keys(file.parent_path(), role.command, authority_.certify(name, hosts));
    files_[file] = render_config(config);
    if (const Result<> sound = check(config); !sound && soundness_) {
      soundness_ = fail(Code::invalid, name + ": " + sound.error().message);
    }
  }

  const ClusterFolder& folder_;
  Authority authority_;
  AdminConfig admin_;
  std::map<fs::path, Bytes> files_;
  Result<> soundness_;
};

Result<> add_to(const ClusterFolder& folder, const auto& node) {
  const Result<AdminConfig> admin = folder.read_admin();
  if (!admin) return fail(admin);
  const fs::path keys = folder.admin_file().replace_filename("keys");
  const auto authority = Authority::load({read_file(keys / "ca.crt"), read_file(keys / "ca.key")});
  if (!authority) return fail(authority);
  Draft draft(folder, *authority, *admin);
  draft.add(node);
  return draft.write();
}

}  // namespace

HostConfig host_config(const ClusterPlan& plan) {
  HostConfig config;
  apply_nvm_plan(plan, config);
  config.nvm = plan.host_nvm;
  config.dram = plan.host_dram;
  config.overbook = plan.overbook;
  config.threads = plan.threads;
  if (!plan.policy.empty()) config.policy = plan.policy;
  return config;
}

PoolNodeConfig pool_node_config(const ClusterPlan& plan) {
  PoolNodeConfig config;
  apply_nvm_plan(plan, config);
  config.nvm = plan.pool_node_nvm;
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
  return fs::exists(admin_file(), ignored);
}

Result<AdminConfig> ClusterFolder::read_admin() const {
  if (holds_cluster()) return read_config<AdminConfig>(admin_file());
  return fail(Code::not_found,
              path_.string() +
                  " holds no cluster; name the folder that `tierswap up` or `tierswap init` made");
}

Result<> ClusterFolder::create(const Blueprint& blueprint) const {
  AdminConfig admin;
  admin.cluster = blueprint.cluster;
  admin.etcd = blueprint.etcd;
  Draft draft(*this, Authority::create(blueprint.cluster), admin);
  draft.add_admin_keys();
  for (const HostConfig& host : blueprint.hosts) draft.add(host);
  for (const PoolNodeConfig& node : blueprint.pool_nodes) draft.add(node);
  for (const EtcdMemberConfig& member : blueprint.etcd_members) draft.add(member);
  return draft.write();
}

Result<> ClusterFolder::add(const HostConfig& node) const { return add_to(*this, node); }
Result<> ClusterFolder::add(const PoolNodeConfig& node) const { return add_to(*this, node); }

Result<> ClusterFolder::remove(const Role& role, uint32_t id) const {
  Result<AdminConfig> admin = read_admin();
  if (!admin) return fail(admin);
  auto& addresses = role.name == kHostRole.name ? admin->hosts : admin->pool_nodes;
  // The node may have been added from another copy of this folder.
  if (id >= addresses.size()) addresses.resize(id + 1);
  addresses[id].clear();
  return write_admin(*this, *admin);
}

}  // namespace tierswap
