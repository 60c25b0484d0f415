// The endpoints of one server. A lookup of its name may take longer than any request waits, so it
// runs on by itself, and later requests use its answer. Only its loop's thread may use it.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <memory>

#include "base/address.h"

namespace tierswap {

struct NameLookup : std::enable_shared_from_this<NameLookup> {
  using Resolver = boost::asio::ip::tcp::resolver;

  explicit NameLookup(Address server) : address(std::move(server)) {}

  // Unless a lookup is under way. An IP address has its endpoint at once.
  void begin(const boost::asio::any_io_executor& executor);
  bool awaits_first_answer() const { return endpoints.empty() && is_resolving; }

  Address address;
  Resolver::results_type endpoints;  // From the last lookup that succeeded.
  boost::system::error_code error;   // Of the last lookup.
  bool is_resolving = false;
};

// Looks a name up on another thread. The answer always comes from the loop.
void look_up(
    const boost::asio::any_io_executor& executor, const Address& address,
    std::function<void(boost::system::error_code, NameLookup::Resolver::results_type)> answer);

}  // namespace tierswap
