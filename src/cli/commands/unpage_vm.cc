#include "cli/commands/unpage_vm.h"

#include <fmt/core.h>

#include <thread>

namespace tierswap {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = 200ms;
// The order is repeated when no page has come back for this long, since a new daemon does not know
// of it. The command fails once that has happened so many times in a row.
constexpr Duration kPatience = 5s;
constexpr int kMaxOrders = 6;

std::optional<pb::VmStatus> vm_in(const pb::HostStatus& host, uint64_t id) {
  for (const pb::VmStatus& vm : host.shard().vms()) {
    if (vm.spec().id() == id) return vm;
  }
  return std::nullopt;
}

}  // namespace

Result<> unpage_vm(Admin& admin, const std::string& name, uint64_t id) {
  const Result<pb::VmSpec> spec = admin.find_vm(name, id);
  if (!spec) return fail(spec);
  pb::VmLimits order;
  order.set_name(name);
  order.set_id(spec->id());
  order.set_unpage(true);
  const Result<uint32_t> host = admin.set_vm(order);
  if (!host) return fail(host);

  uint64_t most_held = 0;
  Time repeat_at = Clock::now() + kPatience;
  for (int orders = 1; orders <= kMaxOrders; std::this_thread::sleep_for(kPollInterval)) {
    const Result<pb::HostStatus> now = admin.status_of(*host);
    if (now && now->shard().serving()) {
      const std::optional<pb::VmStatus> vm = vm_in(*now, spec->id());
      if (!vm || !vm->in_use()) return {};
      if (vm->memory().held_bytes() > most_held) {
        most_held = vm->memory().held_bytes();
        repeat_at = Clock::now() + kPatience;
        orders = 1;
      }
    }
    if (Clock::now() < repeat_at) continue;
    std::ignore = admin.set_vm(order);
    repeat_at = Clock::now() + kPatience;
    ++orders;
  }
  return fail(Code::unreachable,
              fmt::format("some pages of {} do not come back, so it is still paged; see `tierswap "
                          "status`, and then try again",
                          name));
}

}  // namespace tierswap
