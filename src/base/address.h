// Parses network addresses from config files and flags.
#pragma once

#include <string>

#include "base/result.h"

namespace tierswap {

struct Address {
  std::string host;  // A name or an IP address, without brackets.
  uint16_t port = 0;
};

// Accepts "host:port" and "[v6]:port".
Result<Address> parse_address(const std::string& text);

bool is_ip(const std::string& host);

// One spelling for all those of a name or an IP address.
std::string canonical_host(std::string host);

// Whether listening on one may keep the other from being bound. A name may stand for any address.
bool may_collide(const std::string& one, const std::string& other);

}  // namespace tierswap
