#include "io/linux/listen_address.h"

#include <fmt/core.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/v6_only.hpp>

#include "base/address.h"
#include "io/linux/fd.h"

namespace tierswap {
namespace {

using Tcp = boost::asio::ip::tcp;

std::string listening_ip(std::string name) {
  boost::to_lower(name);
  if (name.ends_with('.')) name.pop_back();
  if (name == "ip6-localhost" || name == "ip6-loopback" || name == "localhost6") return "[::1]";
  if (name == "localhost" || name == "localhost.localdomain" || name == "localhost4" ||
      name.ends_with(".localhost"))
    return "127.0.0.1";
  // A kernel may have been booted without IPv6.
  return Fd(::socket(AF_INET6, SOCK_STREAM | SOCK_CLOEXEC, 0)) ? "[::]" : "0.0.0.0";
}

// Installers give a machine's own name one of these. Any other loopback address was chosen, as for
// nodes that share a machine and a port.
bool stands_for_the_machine(const std::string& ip) {
  return ip == "127.0.0.1" || ip == "127.0.1.1" || ip == "::1";
}

}  // namespace

std::string listen_address(const std::string& address) {
  const Address parsed = parse_address(address).value_or(Address{});
  if (is_ip(parsed.host)) return address;
  return fmt::format("{}:{}", listening_ip(parsed.host), parsed.port);
}

Tcp::endpoint listen_endpoint(const std::string& address, const Tcp::endpoint& found) {
  if (!stands_for_the_machine(found.address().to_string())) return found;
  return {boost::asio::ip::make_address(parse_address(listen_address(address))->host),
          found.port()};
}

Tcp::acceptor bind_to(boost::asio::io_context& context, const Tcp::endpoint& endpoint) {
  Tcp::acceptor acceptor(context, endpoint.protocol());
  acceptor.set_option(Tcp::acceptor::reuse_address(true));
  if (endpoint.address().is_v6()) acceptor.set_option(boost::asio::ip::v6_only(false));
  acceptor.bind(endpoint);
  return acceptor;
}

}  // namespace tierswap
