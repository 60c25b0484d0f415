// A guest's simulated RAM, which holds a ContentId for each page. A pager uses it through the
// GuestMemory interface, and the guest through access() and free(). It survives restarts of the
// daemon, but not the loss of its machine.
#pragma once

#include <deque>
#include <map>
#include <variant>

#include "io/guest_memory.h"
#include "sim/content_id.h"
#include "sim/world.h"

namespace tierswap::sim {

class Memory final : public GuestMemory, public std::enable_shared_from_this<Memory> {
 public:
  // Holding more than `resident_limit` pages ends the simulation.
  Memory(World& world, Loop& daemon, uint32_t pages, uint32_t resident_limit, bool shares_accessed);

  uint32_t pages() const override { return frames_.size(); }
  void observe(Observer* observer) override;
  std::vector<PageRange> present() const override;
  bool is_present(PageNo page) const override { return frames_.at(page).present; }
  Result<uint32_t> install(PageNo first, ByteView contents) override;
  bool protect(PageRange pages) override;
  bool unprotect(PageRange pages) override;
  void wake(PageRange pages) override;
  Bytes read(PageRange pages) const override;
  void discard(PageRange pages) override;
  bool is_saved(PageNo page) const override { return frames_.at(page).saved; }
  void set_saved(PageNo page, bool saved) override { frames_.at(page).saved = saved; }
  bool has_accessed_bits() const override { return shares_accessed_; }
  bool take_accessed(PageNo page) override { return std::exchange(frames_.at(page).accessed, {}); }
  void stop(Error reason) override;

  // Loads the page, or stores `replacement` to it. Returns what the page held before.
  Task<ContentId> access(PageNo page, std::optional<ContentId> replacement);
  Task<> free(PageRange pages);
  // MADV_DONTNEED: it keeps the memory busy as a free does, and changes no page.
  Task<> unmap();
  // A lower limit binds from the moment that the guest first comes within it.
  void set_resident_limit(uint32_t pages);
  const std::optional<Error>& stopped() const { return stopped_; }

 private:
  struct Frame {
    ContentId content = kZeros;
    bool present = false;
    bool is_protected = false;
    bool saved = false;
    bool accessed = false;
  };
  struct Faulted {
    PageNo page;
    Fault fault;
  };
  struct Advised {
    std::optional<PageRange> freed;
    Promise<> heard;
  };

  std::span<Frame> frames(PageRange pages);
  Task<> advise(std::optional<PageRange> freed);
  void report(std::variant<Faulted, Advised> event);
  void deliver_soon();
  void deliver();

  World& world_;
  Loop& daemon_;
  std::vector<Frame> frames_;
  uint32_t resident_ = 0;
  uint32_t resident_limit_;
  uint32_t binding_limit_ = resident_limit_;
  bool shares_accessed_;
  uint32_t advice_under_way_ = 0;
  Observer* observer_ = nullptr;
  std::deque<std::variant<Faulted, Advised>> unread_;
  std::multimap<PageNo, Promise<>> waiting_;
  std::optional<Error> stopped_;
};

}  // namespace tierswap::sim
