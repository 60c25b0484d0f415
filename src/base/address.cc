#include "base/address.h"

#include <arpa/inet.h>

#include <array>
#include <charconv>

namespace tierswap {

Result<Address> parse_address(const std::string& text) {
  if (const size_t colon = text.rfind(':'); colon != std::string::npos && colon > 0) {
    Address address{.host = text.substr(0, colon)};
    const bool has_brackets = address.host.starts_with('[') && address.host.ends_with(']');
    if (has_brackets) address.host = address.host.substr(1, colon - 2);
    // Otherwise the last group of an IPv6 address would pass for a port.
    const bool is_unambiguous = has_brackets || !address.host.contains(':');
    const char* end = text.data() + text.size();
    const auto [stop, error] = std::from_chars(text.data() + colon + 1, end, address.port);
    if (is_unambiguous && error == std::errc() && stop == end) return address;
  }
  return fail(Code::invalid,
              "'" + text + "' is not an address; write it as host:port or [IPv6]:port");
}

bool is_ip(const std::string& host) {
  in6_addr ignored{};
  return ::inet_pton(host.contains(':') ? AF_INET6 : AF_INET, host.c_str(), &ignored) == 1;
}

std::string canonical_host(std::string host) {
  for (char& letter : host) letter = static_cast<char>(std::tolower(static_cast<uint8_t>(letter)));
  if (host.ends_with('.')) host.pop_back();
  if (host == "localhost") return "127.0.0.1";
  in6_addr address{};
  if (::inet_pton(AF_INET6, host.c_str(), &address) != 1) return host;
  std::array<char, INET6_ADDRSTRLEN> text{};
  return ::inet_ntop(AF_INET6, &address, text.data(), text.size());
}

bool may_collide(const std::string& one, const std::string& other) {
  const auto is_one_ip = [](const std::string& host) {
    return is_ip(host) && host != "0.0.0.0" && host != "::";
  };
  const Result<Address> a = parse_address(one);
  const Result<Address> b = parse_address(other);
  return a && b && a->port == b->port &&
         (a->host == b->host || !is_one_ip(a->host) || !is_one_ip(b->host));
}

}  // namespace tierswap
