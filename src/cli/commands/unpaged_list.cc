#include "cli/commands/unpaged_list.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/size.h"
#include "registry/names.h"

namespace tierswap {
namespace {

using api::Json;

// A QEMU's own memory and its guest's video memory stay well below this.
constexpr uint64_t kNotableBytes = 512 * kMiB;

struct Listing {
  Json guests = Json::array();
  Result<> is_whole;
};

Listing ask_hosts(Admin& admin, const ClusterView& view) {
  std::vector<uint32_t> hosts;
  for (const auto& [id, host] : view.hosts) {
    if (host && host->shard().serving()) hosts.push_back(id);
  }
  Listing listing;
  const std::vector<Result<Json>> answers = admin.list_guests(hosts);
  for (size_t i = 0; i < hosts.size(); ++i) {
    if (const Result<Json>& guests = answers[i]) {
      for (const Json& guest : *guests) listing.guests.push_back(guest);
    } else if (listing.is_whole || failed_with(listing.is_whole, Code::invalid)) {
      listing.is_whole =
          fail(guests.error().code, fmt::format("cannot tell which guests run unpaged on {}: {}",
                                                host_name(hosts[i]), guests.error().message));
    }
  }
  return listing;
}

void print_table(const Json& guests) {
  static constexpr auto kRow = "{:<20} {:<8} {:>9} {:>9}  {}\n";
  fmt::print(kRow, "GUEST", "HOST", "RAM", "UNPAGED", "WHY");
  for (const Json& guest : guests) {
    const std::string why = guest.value("why_unpaged", "");
    fmt::print(kRow, guest.value("name", ""), guest.value("host", ""),
               format_size(guest.value("ram_bytes", 0UL)),
               format_size(guest.value("unpaged_bytes", 0UL)),
               why.empty() ? "its RAM is paged, but not QEMU's own or that of virtio-mem" : why);
  }
}

}  // namespace

Result<> list_unpaged(Admin& admin, const ClusterView& view, bool as_json) {
  const auto [guests, is_whole] = ask_hosts(admin, view);
  if (!as_json) print_table(guests);
  if (as_json && is_whole) fmt::print("{}\n", guests.dump(2));
  return is_whole;
}

void append_unpaged(Admin& admin, const ClusterView& view) {
  const auto [guests, is_whole] = ask_hosts(admin, view);
  Json notable = Json::array();
  std::ranges::copy_if(guests, std::back_inserter(notable), [](const Json& guest) {
    return !guest.value("why_unpaged", "").empty() ||
           guest.value("unpaged_bytes", 0UL) >= kNotableBytes;
  });
  if (!notable.empty()) {
    fmt::print("\n");
    print_table(notable);
  }
  // During an upgrade, hosts of the last release do not know the call.
  if (!is_whole && !failed_with(is_whole, Code::invalid))
    fmt::print(stderr, "tierswap: {}\n", is_whole.error().message);
}

}  // namespace tierswap
