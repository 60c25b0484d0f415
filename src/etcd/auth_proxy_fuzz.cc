// Whatever a host sends, the proxy forwards only a read, or a swap of a key that the host may own.
#include <nlohmann/json.hpp>

#include "etcd/auth_proxy.h"
#include "io/linux/etcd_requests.h"

using namespace tierswap;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string body(data, data + size);
  const auto read = authorize_etcd_request("c", {"host/1", "/v3/kv/range", body});
  if (const auto* passed = std::get_if<std::string>(&read))
    ensure(EtcdRead::parse(*passed).has_value(), "what is passed on is a read");

  const auto change = authorize_etcd_request("c", {"host/1", "/v3/kv/txn", body});
  if (const auto* passed = std::get_if<std::string>(&change)) {
    const EtcdSwap swap = EtcdSwap::parse(body).value_or(EtcdSwap{});
    ensure(*passed == swap.to_json_unless(etcd_root("c") + "retired/host/1").dump(),
           "what is passed on is that swap, unless the host is retired");
    const std::string& key = swap.key;
    const auto is_under = [&](const char* prefix) {
      return key.starts_with(etcd_root("c") + prefix);
    };
    ensure(key == etcd_root("c") + "hosts/1" || is_under("disks/host/1/") ||
               is_under("owned/host/1/") || is_under("vms/"),
           "a host changes only its own keys");
  }
  return 0;
}
