#include "cli/cluster/ports.h"

#include <fmt/core.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <fstream>

#include "base/address.h"

namespace tierswap {
namespace {

constexpr int kTries = 1000;

// Below the ports that the kernel gives to outgoing connections, if that leaves enough.
std::uniform_int_distribution<uint16_t> non_ephemeral_ports() {
  constexpr uint16_t kLowest = 10000;
  constexpr uint16_t kUsualEnd = 32768;
  uint16_t end = kUsualEnd;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> end;
  return std::uniform_int_distribution<uint16_t>(kLowest,
                                                 (end > kLowest + kTries ? end : kUsualEnd) - 1);
}

// A socket that is bound and does not listen. With `reuse`, a daemon can still listen on its port.
Fd bind_to(uint16_t port, int reuse) {
  Fd socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &reuse, sizeof reuse);
  const sockaddr_in any{.sin_family = AF_INET, .sin_port = htons(port)};
  if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&any), sizeof any) != 0) return Fd();
  return socket;
}

bool is_free(uint16_t port) { return static_cast<bool>(bind_to(port, false)); }

sockaddr_un name_of_claim(uint16_t port) {
  sockaddr_un name{.sun_family = AF_UNIX};
  fmt::format_to(&name.sun_path[1], "tierswap-port-{}", port);
  return name;
}

// A claim is an abstract Unix socket: like a port, it belongs to a network namespace and goes with
// its process.
Fd claim(uint16_t port) {
  Fd socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const sockaddr_un name = name_of_claim(port);
  if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) != 0) return Fd();
  return socket;
}

}  // namespace

bool is_reserved(const std::string& address) {
  const Fd socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const sockaddr_un name = name_of_claim(parse_address(address).value_or(Address{}).port);
  return ::connect(socket.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) == 0;
}

std::string PortAllocator::pick(const std::string& ip) {
  auto candidates = non_ephemeral_ports();
  for (int tried = 0; tried < kTries; ++tried) {
    const uint16_t port = candidates(random_);
    if (Fd claimed = claim(port); claimed && is_free(port)) {
      reserved_[port] = {std::move(claimed), bind_to(port, true)};
      return fmt::format("{}:{}", ip, port);
    }
  }
  return {};
}

Result<> PortAllocator::reclaim(const std::string& address) {
  const Result<Address> parsed = parse_address(address);
  if (!parsed) return fail(parsed);
  if (reserved_.contains(parsed->port)) return {};
  Fd claimed = claim(parsed->port);
  if (!claimed)
    return fail(Code::conflict, "another cluster has taken " + address + "; stop it first");
  reserved_[parsed->port] = {std::move(claimed), bind_to(parsed->port, true)};
  return {};
}

}  // namespace tierswap
