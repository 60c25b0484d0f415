// Lets one of Asio's coroutines wait for a Task on the same thread.
#pragma once

#include <boost/asio/awaitable.hpp>

#include "base/task.h"

namespace tierswap {

// The task runs in `scope`. If that ends first, this never returns.
boost::asio::awaitable<bool> await_task(Scope& scope, Task<bool> task);

}  // namespace tierswap
