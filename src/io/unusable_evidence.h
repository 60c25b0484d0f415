// The records and statements that a node has met, and can neither verify nor understand. Another
// release may have written them, or they may be damaged or forged. So the node takes them neither
// for true nor for absent: it acts as if their source did not answer, and its status lists them.
// Only the node's loop calls it.
#pragma once

#include <map>
#include <ranges>
#include <string>

#include "base/result.h"

namespace tierswap {

class UnusableEvidence {
 public:
  // Keeps the error of the latest attempt to use this source, and passes the outcome on.
  template <class T>
  Result<T> note(const std::string& source, Result<T> outcome) {
    if (outcome) {
      reasons_.erase(source);
    } else {
      reasons_[source] = outcome.error().message;
    }
    return outcome;
  }
  void forget_all_under(std::string_view prefix) {
    std::erase_if(reasons_, [&](const auto& entry) { return entry.first.starts_with(prefix); });
  }

  auto reasons() const { return std::views::values(reasons_); }

 private:
  std::map<std::string, std::string> reasons_;
};

}  // namespace tierswap
