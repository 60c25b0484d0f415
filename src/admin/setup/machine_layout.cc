#include "admin/setup/machine_layout.h"

#include <fmt/core.h>

#include <regex>

#include "base/address.h"
#include "daemon/settings_table.h"

namespace tierswap {

// The paths are taken as they are written, since a relative one is meant for the node's machine.
MachineFolders folders_of_cluster(const ClusterFolder& cluster, const Role& role) {
  MachineFolders folders;
  for (const Role* first : {&role, &kHostRole, &kPoolRole}) {
    const Result<toml::table> config = parse_toml(cluster.config_file(*first, 0));
    if (!config) continue;
    for (const auto& [key, folder] :
         {std::pair{"data", &folders.data}, {"runtime", &folders.runtime}}) {
      const std::filesystem::path own = (*config)[key].value_or("");
      // A folder that was named by hand says nothing of where other nodes' belong.
      const std::regex generated(fmt::format(R"({}(-\d+)?)", first->command));
      if (std::regex_match(own.filename().string(), generated)) *folder = own.parent_path();
    }
    break;
  }
  return folders;
}

Result<> check_machine(const std::string& machine) {
  constexpr size_t kLongestName = 253;
  static const std::regex kName(R"([\w.-]*[a-z][\w.-]*)", std::regex::icase);
  const std::string host =
      parse_address(address_on(machine, kHostRole, 0)).value_or(Address{}).host;
  if (is_ip(host.substr(0, host.find('%'))) ||
      (host.size() <= kLongestName && std::regex_match(host, kName)))
    return {};
  return fail(
      Code::invalid,
      fmt::format("'{}' is not a machine's name or IP address, with or without a port", machine));
}

bool is_same_machine(const std::string& one, const std::string& other) {
  const auto host_of = [](const std::string& machine) {
    return canonical_host(
        parse_address(address_on(machine, kHostRole, 0)).value_or(Address{}).host);
  };
  return host_of(one) == host_of(other);
}

std::string address_on(const std::string& machine, const Role& role, int port_offset) {
  const Address address = parse_address(machine).value_or(Address{machine, role.default_port});
  const bool bare_v6 = address.host.contains(':') && !address.host.starts_with('[');
  return fmt::format("{}:{}", bare_v6 ? "[" + address.host + "]" : address.host,
                     address.port + port_offset);
}

// Outside the package's folders, several nodes of one kind may share a machine. Their folders are
// then named after their ports.
void place_folders_and_metrics(NodeConfig& config, const Role& role, const std::string& machine,
                               const MachineFolders& folders) {
  const uint16_t port = parse_address(machine).value_or(Address{machine, role.default_port}).port;
  const bool plain_name = port == role.default_port || folders.data == MachineFolders().data;
  const std::string folder = plain_name ? role.command : fmt::format("{}-{}", role.command, port);
  config.data = folders.data / folder;
  config.runtime = folders.runtime / folder;
  config.metrics = address_on(machine, role, 1);
}

void place_on_machine(StorageConfig& config, const Role& role, const std::string& machine,
                      const MachineFolders& folders) {
  place_folders_and_metrics(config, role, machine, folders);
  config.listen = address_on(machine, role, 0);
  config.advertise.clear();
}

}  // namespace tierswap
