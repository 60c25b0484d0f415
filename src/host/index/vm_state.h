// What a shard knows of one VM. The index owns it, and only the shard's loop may use it.
//
// Any commit may remove the VM. So across a wait, background work keeps a PageRef, never a pointer.
#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>

#include "format/common.pb.h"
#include "host/index/contenders.h"
#include "host/index/page_table.h"

namespace tierswap {

struct PageRef {
  VmId vm{};
  PageNo page = 0;

  auto operator<=>(const PageRef&) const = default;
};

// A local page of which a catalog may list a pool copy; see host/mover/departures.h. Only its
// existence is journalled.
struct Departure {
  std::optional<PageEntry> listed;  // The copy, while new catalogs list it.
  bool is_cancelled = false;
  bool is_dropped = false;  // Later versions of the page have no copy.
};

struct VmState {
  // The memory guest that the pages belong to.
  struct Guest {
    // Every guest's id has this bit.
    static constexpr uint64_t kWholeId = uint64_t{1} << 63;
    // Stands for whichever guest will claim the pages that a recovery has found. It has no mark.
    static constexpr uint64_t kUnclaimed = uint64_t{1} << 32;

    uint32_t mark() const { return static_cast<uint32_t>(id); }  // Its records carry that.
    // The counts between the disk's and the incarnation's base are those that an old disk would
    // lack. Until a guest has attached after a recovery, the range that it learnt of stays in too.
    Guest with_missed_swap_outs(uint64_t base) const {
      if (swap_outs >= base) return *this;
      return {id, swap_outs, missed_up_to != 0 ? missed_after : swap_outs, base};
    }

    uint64_t id = 0;
    uint64_t swap_outs = 0;
    // After a recovery: a guest with a count in this range has made swap-outs that the pages lack.
    uint64_t missed_after = 0;
    uint64_t missed_up_to = 0;
  };

  VmState(pb::VmSpec vm, PageLocation untouched, ByteView host_secret, Policy& policy)
      : spec(std::move(vm)),
        table(spec.size_bytes() / kPageSize, untouched),
        cipher(host_secret, id()),
        ranking(policy.make_ranking()) {}

  VmId id() const { return VmId{spec.id()}; }
  bool is_swap_disk() const { return !spec.is_memory() && !is_becoming_memory; }
  uint64_t used_pages() const { return local_pages + pool_pages; }
  bool has_pages() const { return used_pages() + incoming_pages > 0 || !contenders.empty(); }
  // Whether it has been recovered, and has had no guest since.
  bool is_unclaimed() const {
    return table.untouched().is_lost() && (pending_guest.id & Guest::kWholeId) == 0;
  }
  bool at_quota() const { return used_pages() + incoming_pages >= spec.quota_bytes() / kPageSize; }
  float warmth(PageNo page, Time now) {
    return ranking->warmth(table.heat_or_none(page), table.get(page).location.length(), now);
  }
  Departure* departure_of(PageNo page) {
    const auto found = departing.find(page);
    return found == departing.end() ? nullptr : &found->second;
  }
  void forget_heat(PageNo page, Time now) {
    Heat heat = table.take_heat(page);
    ranking->on_free(heat, now);
  }

  pb::VmSpec spec;
  PageTable table;
  RecordCipher cipher;
  std::unique_ptr<Ranking> ranking;
  bool is_being_removed = false;
  std::optional<uint32_t> holder_user;  // See SwapSpace::holder_user().
  boost::unordered_flat_map<PageNo, Departure> departing;
  Contenders contenders;
  bool is_becoming_memory = false;  // By a change that may still be pending.
  Guest guest;
  Guest pending_guest;  // Like `guest`, with the pending changes. The open VM sets it up.
  // The accepted guest's, for any thread. Every record is sealed and opened with this alone, since
  // `guest` lags by a commit.
  std::atomic<uint32_t> guest_mark = 0;
  bool is_disowned = false;            // Its pages have passed to a guest that does not exist.
  bool guest_checks_versions = false;  // See SwapCache::note_guest_checks_versions().

  uint64_t local_pages = 0;
  uint64_t pool_pages = 0;
  uint64_t cached_pages = 0;    // Of those two, the swap-cache copies.
  uint64_t incoming_pages = 0;  // Not stored yet, but about to be by a pending change.
  uint64_t dram_pages = 0;
};

}  // namespace tierswap
