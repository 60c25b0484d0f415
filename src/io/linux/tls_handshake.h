// Turns an address or an accepted socket into a TLS stream, within a time limit. A handshake keeps
// itself alive until it has given its one answer, which always comes from the loop.
#pragma once

#include <boost/asio/steady_timer.hpp>

#include "base/address.h"
#include "io/linux/tls_stream.h"

namespace tierswap {

// Call it before the socket connects or listens. A connection that has begun under BBR stays paced,
// and then crawls after a single slow round trip.
void avoid_bbr(int socket);

class TlsHandshake : public std::enable_shared_from_this<TlsHandshake> {
 public:
  using Answer = std::function<void(Result<TlsStream>)>;

  TlsHandshake(TlsStream stream, Answer answer);

  void dial(const Address& address);
  void accept();
  void give_up(std::string why);

 private:
  using Tcp = boost::asio::ip::tcp;

  void connect(std::vector<Tcp::endpoint> endpoints);
  void start_handshake(Duration limit);
  void advance();
  void set_timeout(Duration limit, std::string_view reason);
  bool failed(const boost::system::error_code& error);

  TlsStream stream_;
  Answer answer_;
  boost::asio::steady_timer timer_;
  boost::system::error_code refusal_;  // The session's, while its alert is being sent.
  std::string given_up_;               // Why, if it was.
};

}  // namespace tierswap
