// Decides where pages live. A policy does no I/O and reads no clock, so the daemon, the simulator
// and the offline evaluator all run the same code. Nothing here can affect what a page holds.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/units.h"

namespace tierswap {

// A page's history, in a form that only its policy reads. Zero means none, as after a restart.
struct Heat {
  uint32_t bits = 0;
};

// Why a page is swapped in.
enum class Need : uint8_t { read, write, prefetch };

// Whether a page that is swapped out differs from its stored copy, and so must be written.
enum class Change : uint8_t { clean, dirty };

// Ranks one VM's stored pages.
class Ranking {
 public:
  virtual ~Ranking() = default;

  virtual void on_swap_out(Heat& heat, Change change, Time now) = 0;
  virtual void on_swap_in(Heat& heat, Need need, Time now) = 0;
  virtual void on_free(Heat& heat, Time now) = 0;

  // The warmest pages get DRAM and the coldest leave for the pool. Comparable across a shard's VMs.
  // `bytes` is the room that the page takes.
  virtual float warmth(Heat heat, uint32_t bytes, Time now) = 0;

  // Whether to keep the swap-cache copy of a page that has just become resident in a memory guest.
  virtual bool keeps_copy(Heat heat, Need need, Tier from) const = 0;
  // Whether a page just swapped in may be read again with no swap-out between, so deserves DRAM.
  virtual bool caches_read(Heat heat) const = 0;
  // Whether a page just read from the pool, whose copy is kept, should move to local NVM.
  virtual bool promotes(Heat heat, Time now) const = 0;
};

// What a scan has found: whether enough of a block's pages are used again and again that unmapping
// it would cost many minor faults.
enum class BlockUse : uint8_t { mostly_unused, in_use };

// Chooses which page leaves a memory guest.
class ResidentSet {
 public:
  virtual ~ResidentSet() = default;

  // A page may be inserted although it is in the set, and erased although it is not.
  virtual void insert(PageNo page, Need need) = 0;
  virtual void erase(PageNo page) = 0;
  // Removes and returns the page that is least likely to be missed.
  virtual std::optional<PageNo> evict() = 0;
  // Takes back such a page, as if it had just been used, because it has not left after all.
  virtual void restore(PageNo page) = 0;

  // Of a page in the set, for a guest that migrates. A page with more heat is kept longer.
  virtual uint32_t heat(PageNo /*page*/) const { return 0; }

  // A scan tells which pages of a range were touched since its last scan, or since they came in.
  virtual bool wants_scan() const = 0;
  virtual PageRange next_scan() = 0;
  virtual BlockUse on_scanned(PageRange pages, const std::vector<bool>& touched) = 0;
  // That scan costs the guest no faults, so more can be afforded.
  virtual void on_marked_idle(PageRange pages) = 0;
};

// Guesses which pages one guest needs next.
class Prefetcher {
 public:
  virtual ~Prefetcher() = default;

  // Appends pages to fetch, most urgent first. Each has a better chance of being used than `price`,
  // which is a PrefetchPrice. Returns how many earlier guesses this miss shows to have been used.
  virtual uint32_t on_miss(PageNo page, float price, std::vector<PageNo>& wanted) = 0;
};

struct PrefetchCounts {
  uint64_t fetched = 0;
  uint64_t used = 0;

  PrefetchCounts& operator+=(PrefetchCounts more) {
    fetched += more.fetched;
    used += more.used;
    return *this;
  }
};

// Whether touching a page would be a miss. It is empty for a swap disk, whose every read is one.
using IsAbsent = std::function<bool(PageNo)>;

// One for each shard. It outlives what it makes.
class Policy {
 public:
  virtual ~Policy() = default;

  virtual std::unique_ptr<Ranking> make_ranking() = 0;
  virtual std::unique_ptr<ResidentSet> make_resident_set(uint32_t pages) = 0;
  virtual std::unique_ptr<Prefetcher> make_prefetcher(uint32_t pages, IsAbsent is_absent) = 0;
};

// Null for an unknown name.
std::unique_ptr<Policy> make_policy(std::string_view name);
// For messages: "heat or naive".
std::string policy_names();
inline constexpr auto kDefaultPolicy = "heat";

}  // namespace tierswap
