#include "cli/commands/choose_pin_search.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "attach/protocol.h"
#include "cli/cluster/local_layout.h"
#include "host/pager/pin_search.h"
#include "io/linux/folder.h"

namespace tierswap {
namespace {

bool may_have_paged_guests(const HostConfig& config) {
  const auto files = list_folder(config.socket_folder());
  if (!files) return !failed_with(files, Code::not_found);
  return std::ranges::any_of(*files, [](const std::filesystem::path& file) {
    if (!file.native().ends_with(attach::lock_path(".mem"))) return false;
    const Fd lock(::open(file.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW));
    return !lock || attach::is_locked(lock);
  });
}

}  // namespace

Result<> choose_pin_search(const HostConfig& config, bool replaces, bool may_lose_pinned_stores) {
  if (may_lose_pinned_stores && !is_local_cluster(config.cluster)) {
    return fail(Code::invalid,
                fmt::format("{} is only for a cluster of `up` or `bench`", kPinWaiverFlag));
  }
  PinSearch& search = PinSearch::of_this_process();
  if (Result<> lasting = search.check_choice(); !lasting) return lasting;
  if (may_lose_pinned_stores) search.waive();
  const std::string cause = search.status().why_not_counting();
  if (const Result<> safe = search.check_can_evict(); !safe) {
    if (replaces && may_have_paged_guests(config)) {
      return fail(Code::invalid, "the running daemon stays, as it has paged guests. Otherwise " +
                                     safe.error().message);
    }
    spdlog::warn("{}", safe.error().message);
  } else if (search.way() == pb::PinSearchStatus::WAIVED) {
    spdlog::warn("an eviction may lose what a debugger writes into a guest: the daemon {}", cause);
  } else if (search.way() == pb::PinSearchStatus::MOVING) {
    spdlog::warn("pins are found by moving pages, which is slow: the daemon {}", cause);
  } else {
    spdlog::info("pins are found by counting references");
  }
  return {};
}

}  // namespace tierswap
