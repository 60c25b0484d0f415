#include "admin/setup/machine_layout.h"

#include <fmt/core.h>

#include "base/address.h"

namespace tierswap {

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
