#include "etcd/command_line.h"

#include <fmt/core.h>
#include <unistd.h>

#include <cstring>

#include "io/linux/fd.h"
#include "io/linux/listen_address.h"

namespace tierswap {
namespace {

// Debian 13's. Early releases of 3.5 could apply an entry before their log had it, or count one as
// applied that was not. See journal/3022.
constexpr const char* kOldestEtcd35 = "3.5.16";

std::string member_list(const EtcdMemberConfig& config) {
  std::string list;
  for (uint32_t id = 0; id < config.peers.size(); ++id) {
    list += fmt::format("{}etcd{}={}", list.empty() ? "" : ",", id, peer_url(id));
  }
  return list;
}

}  // namespace

void set_etcd_environment(const EtcdMemberConfig& config, EtcdVersion version) {
  std::vector<std::string> flags = etcd_command(config, false);
  flags.front() = "--config-file";  // It would override all the others.
  flags.emplace_back("--wal-dir");  // The supervisor looks for the log in the data folder.
  for (const std::string& flag : flags) {
    std::string name = "ETCD" + flag.substr(1, flag.find('=') - 1);
    for (char& letter : name)
      letter = letter == '-' ? '_' : static_cast<char>(std::toupper(letter));
    ::unsetenv(name.c_str());
  }
  ::setenv("NO_PROXY", "*", 1);  // Or etcd would take a socket's name for a remote host's.
  // A failed swap is confirmed by a read, so the two must see the same. By default 3.5 compares
  // with its database, which may be damaged, while reads still find the last write in a cache.
  if (version == EtcdVersion::v3_5)
    ::setenv("ETCD_EXPERIMENTAL_TXN_MODE_WRITE_WITH_SHARED_BUFFER", "false", 1);
}

Result<EtcdVersion> installed_etcd() {
  FILE* output = ::popen("etcd --version 2>/dev/null", "re");
  if (output == nullptr) return fail_errno("cannot run etcd");
  std::array<char, 32> version{};
  const bool has_run = std::fscanf(output, "%*[^:]: %31s", version.data()) == 1;
  ::pclose(output);
  if (!has_run)
    return fail(Code::not_found, "cannot run etcd; install it, as from the package etcd-server");
  const std::string_view found = version.data();
  if (found.starts_with("3.4.")) return EtcdVersion::v3_4;
  if (found.starts_with("3.5.") && ::strverscmp(version.data(), kOldestEtcd35) >= 0)
    return EtcdVersion::v3_5;
  return fail(Code::invalid,
              fmt::format("the etcd in PATH is version {}, and a member needs 3.4, or 3.5 from {} "
                          "on; install that, or use an external etcd",
                          found, kOldestEtcd35));
}

std::vector<std::string> etcd_command(const EtcdMemberConfig& config, bool alone) {
  const std::string& client = config.etcd[config.id];
  std::vector<std::string> command = {
      "etcd",
      fmt::format("--name=etcd{}", config.id),
      "--data-dir=" + config.data.string(),
      fmt::format("--listen-client-urls=unix://{}", kEtcdSocket),
      "--advertise-client-urls=https://" + client,
      fmt::format("--listen-peer-urls=unix://{}", kEtcdPeerSocket),
      "--initial-advertise-peer-urls=" + peer_url(config.id),
      "--initial-cluster=" + member_list(config),
      "--initial-cluster-token=" + config.cluster,
      fmt::format("--force-new-cluster={}", alone),
      "--pre-vote",
      "--auto-compaction-retention=5m",  // Every node writes about once a second.
      "--snapshot-count=10000",
      "--logger=zap",
      "--log-level=warn",
  };
  command.push_back(fmt::format("--listen-metrics-urls=unix://{}", kEtcdMetricsSocket));
  if (!config.metrics.empty()) command.back() += ",http://" + listen_address(config.metrics);
  return command;
}

}  // namespace tierswap
