// Computes a value on one of the loop's workers. The caller may be cancelled meanwhile, so `work`
// must own what it uses.
#pragma once

#include <type_traits>

#include "base/task.h"
#include "io/loop.h"

namespace tierswap {

template <class Work>
Task<std::invoke_result_t<Work>> on_worker(Loop& loop, Work work) {
  const auto result = std::make_shared<std::optional<std::invoke_result_t<Work>>>();
  co_await loop.offload([result, work = std::move(work)]() mutable { result->emplace(work()); });
  co_return std::move(**result);  // NOLINT(*-unchecked-optional-access)
}

}  // namespace tierswap
