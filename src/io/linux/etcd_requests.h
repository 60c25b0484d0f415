// The only two requests that hosts and pool nodes make of etcd, as its JSON gateway takes them.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "io/key_value.h"

namespace tierswap {

inline std::string etcd_root(const std::string& cluster) { return "/tierswap/" + cluster + "/"; }

// A supervised member answers a post of a revocation list itself; see daemon/key_updater.h.
inline constexpr const char* kRevocationsPath = "/revocations";
// And it tells an operator's key here which release it runs.
inline constexpr const char* kReleasePath = "/release";

// Each parse() accepts exactly what to_json() can make.
struct EtcdRead {
  static constexpr const char* kMethod = "kv/range";
  static std::optional<EtcdRead> parse(const std::string& body);
  nlohmann::json to_json() const;

  std::string key;
  bool is_prefix = false;
};

struct EtcdSwap {
  static constexpr const char* kMethod = "kv/txn";
  static std::optional<EtcdSwap> parse(const std::string& body);
  nlohmann::json to_json() const;
  // The same, but etcd also treats it as a conflict if the key `veto` exists.
  nlohmann::json to_json_unless(const std::string& veto) const;
  nlohmann::json to_json_while(const KeyValue::Guard& guard) const;

  std::string key;
  KeyValue::Value expected;
  KeyValue::Value desired;
};

// The key or value at `path`, which is a JSON pointer. Empty if there is none.
KeyValue::Value etcd_bytes_at(const nlohmann::json& message, const std::string& path);
// The gateway writes 64-bit numbers as strings. Zero if there is none.
uint64_t etcd_number_at(const nlohmann::json& message, const std::string& path);

}  // namespace tierswap
