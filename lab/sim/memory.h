// A guest's simulated RAM, which holds a ContentId for each page. A pager uses it through the
// GuestMemory interface, and the guest through access() and free(). It survives restarts of the
// daemon, but not the loss of its machine.
#pragma once

#include <deque>
#include <map>

#include "io/guest_memory.h"
#include "sim/content_id.h"
#include "sim/world.h"

namespace tierswap::sim {

class Memory final : public GuestMemory, public std::enable_shared_from_this<Memory> {
 public:
  static constexpr int32_t kCopier = 1;  // The thread with which its hypervisor copies it.

  // Holding more than `resident_limit` pages ends the simulation. A guest may ignore the
  // requests to unmap its pages.
  Memory(World& world, Loop& daemon, uint32_t pages, uint32_t resident_limit, bool unmaps);

  uint32_t pages() const override { return frames_.size(); }
  void observe(Observer* observer) override;
  std::vector<PageRange> present() override;
  bool is_present(PageNo page) const override;
  bool is_bulk(const Fault& fault) override { return fault.thread == kCopier; }
  Task<PageRange> next_free() override;
  void finish_free() override;
  Result<> install(PageNo first, ByteView contents) override;
  Result<> install_protected(PageNo first, ByteView contents) override;
  bool protect(PageRange pages) override;
  void unprotect(PageRange pages) override;
  void wake(PageRange pages) override;
  Bytes read(PageRange pages) const override;
  std::vector<PageNo> discard(PageRange pages) override;
  Result<uint32_t> pages_per_huge_page() const override { return kRangePages; }
  Result<> collapse(PageRange range) override;
  bool split(PageRange range) override;
  bool is_saved(PageNo page) const override { return frames_.at(page).saved; }
  void set_saved(PageNo page, bool saved) override { frames_.at(page).saved = saved; }
  Version noted_version(PageNo page) const override { return frames_.at(page).version; }
  void note_version(PageNo page, Version version) override { frames_.at(page).version = version; }
  bool has_all_versions() const override { return has_all_versions_; }
  void note_all_versions() override { has_all_versions_ = true; }
  std::optional<uint32_t> noted_limit() const override { return noted_limit_; }
  void note_limit(uint32_t pages) override { noted_limit_ = pages; }
  GuestClaim noted_claim() const override { return claim_; }
  void note_claim(GuestClaim claim) override { claim_ = claim; }
  std::vector<bool> touched(PageRange pages) const override;
  void unmap(PageRange pages) override;
  bool has_accessed_bits() const override { return has_accessed_bits_; }
  bool mark_idle(PageRange pages, const std::vector<bool>& which) override;
  void stop(Error reason) override;

  // Loads the page, or stores `replacement` to it. Returns what the page held before.
  Task<ContentId> access(PageNo page, std::optional<ContentId> replacement, int32_t thread = 0);
  Task<> free(PageRange pages);
  // A lower limit binds from the moment that the guest first comes within it.
  void set_resident_limit(uint32_t pages);
  // While its host may be on the wrong disk, it may go so far beyond that limit.
  void allow_excess(uint32_t pages) { allowed_excess_ = pages; }
  uint32_t allowed_excess() const { return allowed_excess_; }
  void set_unmaps(bool unmaps) { unmaps_ = unmaps; }
  void offer_accessed_bits() { has_accessed_bits_ = true; }  // Before a pager starts.
  uint64_t minor_faults() const { return minor_faults_; }
  const std::optional<Error>& stopped() const { return stopped_; }
  void stop_khugepaged() { has_khugepaged_ = false; }
  // Linux 6.1 calls a page a hole while it is being moved, as each protected victim is.
  void hide_protected_pages() { hides_protected_pages_ = true; }
  // As for a thread that was held up between finding its page absent and saying so.
  void report_late_fault(PageNo page);
  uint32_t held_pages() const { return resident_; }

  // Called whenever it holds the most that it will for a while: after an install, and before a
  // discard.
  std::function<void()> audit = [] {};

 private:
  static constexpr uint32_t kRangePages = 4;  // Simulated guests are tiny.

  struct Frame {
    ContentId content = kZeros;
    Version version = Version::none;
    bool present = false;
    bool is_protected = false;
    bool saved = false;
    bool mapped = false;
    bool is_idle = false;
    bool is_huge = false;
  };
  struct Free {
    PageRange pages;
    Promise<> done;
  };

  std::span<Frame> frames(PageRange pages);
  static PageRange range_around(PageNo page) { return {page - page % kRangePages, kRangePages}; }
  void deliver_soon();
  void deliver();

  World& world_;
  Loop& daemon_;
  std::vector<Frame> frames_;
  uint32_t resident_ = 0;
  bool has_khugepaged_ = true;
  bool has_accessed_bits_ = false;
  uint64_t minor_faults_ = 0;
  bool hides_protected_pages_ = false;
  uint32_t resident_limit_;
  uint32_t binding_limit_ = resident_limit_;
  uint32_t allowed_excess_ = 0;
  std::optional<uint32_t> noted_limit_;
  GuestClaim claim_;
  bool has_all_versions_ = false;
  bool unmaps_;
  Observer* observer_ = nullptr;
  std::deque<Fault> unread_;
  std::deque<Free> frees_;
  Promise<> free_asked_;
  std::multimap<PageNo, Promise<>> waiting_;
  std::optional<Error> stopped_;
};

}  // namespace tierswap::sim
