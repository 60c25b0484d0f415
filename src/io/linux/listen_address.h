// Where a node listens if its config gives a name. A machine's own name often leads to a loopback
// address there, as on Debian, although other machines reach it by that name.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <string>

namespace tierswap {

// Looks no name up. It returns a loopback address for "localhost" and its like, and the wildcard
// address of both families for any other name.
std::string listen_address(const std::string& address);

// What a lookup of `address` has `found`, unless that is 127.0.0.1, 127.0.1.1 or ::1. Then
// listen_address() decides.
boost::asio::ip::tcp::endpoint listen_endpoint(const std::string& address,
                                               const boost::asio::ip::tcp::endpoint& found);

// An acceptor that does not listen yet. The IPv6 wildcard covers IPv4 too. Throws as Asio does.
boost::asio::ip::tcp::acceptor bind_to(boost::asio::io_context& context,
                                       const boost::asio::ip::tcp::endpoint& endpoint);

}  // namespace tierswap
