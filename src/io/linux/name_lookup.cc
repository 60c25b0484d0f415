#include "io/linux/name_lookup.h"

#include <boost/asio/post.hpp>

namespace tierswap {

// Names are resolved on one thread, where an IP address must not wait behind them.
void NameLookup::begin(const boost::asio::any_io_executor& executor) {
  if (is_resolving) return;
  boost::system::error_code is_name;
  const auto plain = Resolver(executor).resolve(address.host, std::to_string(address.port),
                                                Resolver::numeric_host, is_name);
  if (!is_name) {
    endpoints = plain;
    return;
  }
  is_resolving = true;
  look_up(executor, address,
          [self = shared_from_this()](boost::system::error_code failure, const auto& found) {
            self->is_resolving = false;
            self->error = failure;
            if (!failure) self->endpoints = found;
          });
}

void look_up(
    const boost::asio::any_io_executor& executor, const Address& address,
    std::function<void(boost::system::error_code, NameLookup::Resolver::results_type)> answer) {
  using Resolver = NameLookup::Resolver;
  const auto resolver = std::make_shared<Resolver>(executor);
  try {
    resolver->async_resolve(address.host, std::to_string(address.port), Resolver::numeric_service,
                            [answer, resolver](boost::system::error_code error, const auto& found) {
                              answer(error, found);
                            });
  } catch (
      const boost::system::system_error& error) {  // The loop's first lookup starts the thread.
    boost::asio::post(executor,
                      [answer = std::move(answer), code = error.code()] { answer(code, {}); });
  }
}

}  // namespace tierswap
