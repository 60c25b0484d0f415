// Serves the commands of protocol.h on a loopback port, on the calling thread.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tierswap::live {

// Only keys that have been set are asked for.
class Store {
 public:
  virtual ~Store() = default;
  virtual void get(std::string_view key, std::string& append_to) = 0;
  virtual void set(std::string_view key, std::string_view value) = 0;
};

[[noreturn]] void serve(uint16_t port, Store& store);

}  // namespace tierswap::live
