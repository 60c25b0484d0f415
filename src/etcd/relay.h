// Copies bytes from one connection to another, for the proxies.
#pragma once

#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/stream_traits.hpp>

#include "etcd/tuning.h"

namespace tierswap {

// Closing both ends stops the flow in the other direction too. If there is a `may_pass`, it is
// asked about the bytes of each read.
boost::asio::awaitable<void> relay(
    auto& from, auto& to, auto is_revoked,
    std::function<boost::asio::awaitable<bool>(ByteView)> may_pass = {}) {
  namespace asio = boost::asio;
  std::string bytes(tuning::kProxyMaxRequestBytes, 0);
  boost::system::error_code ended;
  auto noting_end = asio::redirect_error(asio::use_awaitable, ended);
  while (!ended) {
    const size_t size = co_await from.async_read_some(asio::buffer(bytes), noting_end);
    if (may_pass && !co_await may_pass(ByteView(bytes).substr(0, size))) break;
    if (is_revoked()) break;
    if (!ended) co_await asio::async_write(to, asio::buffer(bytes, size), noting_end);
  }
  boost::beast::get_lowest_layer(from).close();
  boost::beast::get_lowest_layer(to).close();
}

}  // namespace tierswap
