#include "base/address.h"

#include <arpa/inet.h>

#include <charconv>

namespace tierswap {

Result<Address> parse_address(const std::string& text) {
  if (const size_t colon = text.rfind(':'); colon != std::string::npos && colon > 0) {
    Address address{.host = text.substr(0, colon)};
    if (address.host.starts_with('[') && address.host.ends_with(']')) {
      address.host = address.host.substr(1, colon - 2);
    }
    const char* end = text.data() + text.size();
    const auto [stop, error] = std::from_chars(text.data() + colon + 1, end, address.port);
    if (error == std::errc() && stop == end) return address;
  }
  return fail(Code::invalid, "'" + text + "' is not an address; write it as host:port");
}

bool is_ip(const std::string& host) {
  in6_addr ignored{};
  return ::inet_pton(host.contains(':') ? AF_INET6 : AF_INET, host.c_str(), &ignored) == 1;
}

}  // namespace tierswap
