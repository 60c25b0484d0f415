// Expected failures are values. A broken invariant stops the process, in release builds too.
#pragma once

#include <cstdint>
#include <expected>
#include <source_location>
#include <string>

namespace tierswap {

// The numbers are part of the protocol, so new codes go at the end.
enum class Code : uint8_t {
  invalid = 1,  // The request or input is wrong, and repeating it will not help.
  not_found,
  conflict,  // It exists already, is in use, or changed meanwhile.
  over_quota,
  no_space,
  unreachable,  // No answer. The request may or may not have taken effect.
  fenced,       // A later epoch has taken over.
  corrupt,
  lost,  // Every copy of the page is gone.
  io,
  cancelled,
  retired,  // An operator has removed the caller from the cluster permanently.
};

struct Error {
  Code code;
  std::string message;
};

template <class T = void>
using Result = std::expected<T, Error>;

inline std::unexpected<Error> fail(Code code, std::string message = {}) {
  return std::unexpected(Error{code, std::move(message)});
}

// Passes on the failure of a result of another type.
template <class T>
std::unexpected<Error> fail(const Result<T>& failed) {
  return std::unexpected(failed.error());
}

template <class T>
bool failed_with(const Result<T>& result, Code code) {
  return !result && result.error().code == code;
}

[[noreturn]] void broken(const char* invariant,
                         std::source_location where = std::source_location::current());

inline void ensure(bool holds, const char* invariant,
                   std::source_location where = std::source_location::current()) {
  if (!holds) [[unlikely]] {
    broken(invariant, where);
  }
}

}  // namespace tierswap
