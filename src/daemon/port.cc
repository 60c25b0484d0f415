#include "daemon/port.h"

#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <sstream>

#include "daemon/tuning.h"
#include "io/linux/listen_address.h"
#include "io/linux/name_lookup.h"

namespace tierswap {

Port::Port(LinuxLoop& loop, std::string address) : loop_(loop), address_(std::move(address)) {
  if (!address_.empty()) lookup_ = std::make_shared<NameLookup>(parse_address(address_).value());
}

Task<Result<>> Port::check() {
  return open([](const std::string& /*ip_and_port*/) { return Result<>(); });
}

Task<Result<>> Port::open(Listen listen, Time deadline) {
  if (!lookup_) co_return {};
  const auto failed = [this](Code code, const std::string& why) {
    return fail(code, "cannot listen on " + address_ + ": " + why);
  };
  lookup_->begin(loop_.context().get_executor());
  while (lookup_->awaits_first_answer()) {
    if (loop_.now() >= deadline) co_return failed(Code::unreachable, "no name server has answered");
    co_await loop_.sleep(tuning::kOwnNamePollInterval);
  }
  if (lookup_->endpoints.empty()) co_return failed(Code::unreachable, lookup_->error.message());
  const auto endpoint = listen_endpoint(address_, *lookup_->endpoints.begin());
  try {
    bind_to(loop_.context(), endpoint);
  } catch (const boost::system::system_error& error) {
    const bool is_taken = error.code() == boost::asio::error::address_in_use;
    co_return failed(is_taken ? Code::conflict : Code::unreachable, error.code().message());
  }
  std::ostringstream ip_and_port;
  ip_and_port << endpoint;
  co_return listen(ip_and_port.str());
}

Task<> Port::keep_trying(Listen listen) {
  while (!co_await open(listen)) co_await loop_.sleep(tuning::kPortRetryInterval);
  spdlog::info("listening on {}", address_);
}

}  // namespace tierswap
