#include "bench/faults/partition_network.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>

#include <sstream>

#include "bench/child.h"
#include "bench/kernel_setting.h"

namespace tierswap {
namespace {

// Each port has a /30: the hub's end is its first address, the node's its second. They are loopback
// addresses, so a command that reads the cluster's files from outside sends nothing off the
// machine.
std::string address(uint32_t port, uint32_t end) {
  return fmt::format("127.64.{}.{}", port / 64, port % 64 * 4 + end);
}

Result<> run_ip(const std::vector<std::string>& commands) {
  for (const std::string& command : commands) {
    std::vector<std::string> argv{"ip"};
    std::istringstream words(command);
    for (std::string word; words >> word;) argv.push_back(word);
    if (auto ran = Child::run(argv); !ran) return ran;
  }
  return {};
}

Result<Fd> enter_new_network() {
  if (unshare(CLONE_NEWNET) != 0) return fail_errno("cannot make a network namespace");
  // Narrows this namespace's loopback range, and lets the rest of it be routed.
  Result<> up = run_ip(
      {"link set lo up", "address delete 127.0.0.1/8 dev lo", "address add 127.0.0.1/16 dev lo"});
  if (up) up = write_setting("/proc/sys/net/ipv4/conf/all/route_localnet", "1");
  if (!up) return fail(up);
  return Fd(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
}

Result<> become_root_of_user_namespace() {
  const std::string user = fmt::format("0 {} 1", geteuid());
  const std::string group = fmt::format("0 {} 1", getegid());
  if (unshare(CLONE_NEWUSER) != 0) {
    return fail_errno("a scenario with a cut needs root or user namespaces; making one failed");
  }
  Result<> done = write_setting("/proc/self/setgroups", "deny");
  if (done) done = write_setting("/proc/self/uid_map", user);
  return done ? write_setting("/proc/self/gid_map", group) : done;
}

}  // namespace

Result<PartitionNetwork> PartitionNetwork::create(const std::vector<std::string>& nodes) {
  if (geteuid() != 0) {
    if (const auto became = become_root_of_user_namespace(); !became) return fail(became);
  }
  const auto hub = enter_new_network();
  if (!hub) return fail(hub);

  // The setting is the namespace's own. The rule lets this process's packets pass a cut.
  Result<> built = write_setting("/proc/sys/net/ipv4/ip_forward", "1");
  if (built) built = run_ip({"rule add priority 1 iif lo lookup main"});
  PartitionNetwork network;
  for (const std::string& node : nodes) {
    if (built) built = network.add_node(node, *hub);
  }
  if (!built) return fail(built);
  return network;
}

Result<> PartitionNetwork::add_node(const std::string& node, const Fd& hub) {
  auto network = enter_new_network();
  if (!network) return fail(network);
  const auto port = static_cast<uint32_t>(ports_.size());
  ports_[node] = {port, std::move(*network)};

  // The MTU is loopback's, or nearly. The route names its source, as the kernel would never pick a
  // loopback address for one.
  const Result<> wired = run_ip(
      {fmt::format(
           "link add name eth0 mtu 65535 type veth peer name port{} mtu 65535 netns /proc/{}/fd/{}",
           port, getpid(), hub.get()),
       fmt::format("address add {}/30 dev eth0", address(port, 2)), "link set eth0 up",
       fmt::format("route add default via {} src {}", address(port, 1), address(port, 2))});
  ensure(setns(hub.get(), CLONE_NEWNET) == 0, "a process can return to its own namespace");
  if (!wired) return fail(wired);
  return run_ip({fmt::format("address add {}/30 dev port{}", address(port, 1), port),
                 fmt::format("link set port{} up", port)});
}

std::string PartitionNetwork::ip_of(const std::string& node) const {
  return address(ports_.at(node).number, 2);
}

void PartitionNetwork::enter(const std::string& node) const {
  ensure(setns(ports_.at(node).network.get(), CLONE_NEWNET) == 0, "a node can enter its namespace");
}

Result<> PartitionNetwork::set_cut(const std::string& node, bool cut) const {
  const char* verb = cut ? "add" : "delete";
  return run_ip({fmt::format("rule {} priority 2 from {} blackhole", verb, ip_of(node)),
                 fmt::format("rule {} priority 2 to {} blackhole", verb, ip_of(node))});
}

}  // namespace tierswap
