#include "etcd/await_task.h"

#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

namespace tierswap {
namespace {

namespace asio = boost::asio;

Task<> finish(Task<bool> task, std::optional<bool>& result, asio::steady_timer& finished) {
  result = co_await task;
  finished.cancel();
}

}  // namespace

asio::awaitable<bool> await_task(Scope& scope, Task<bool> task) {
  std::optional<bool> result;
  asio::steady_timer finished(co_await asio::this_coro::executor,
                              asio::steady_timer::time_point::max());
  scope.spawn(finish(std::move(task), result, finished));
  boost::system::error_code cancelled;
  if (!result) co_await finished.async_wait(asio::redirect_error(asio::use_awaitable, cancelled));
  co_return result.value_or(false);
}

}  // namespace tierswap
