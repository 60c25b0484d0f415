#include "sim/memory.h"

#include "sim/violation.h"

namespace tierswap::sim {

Memory::Memory(World& world, Loop& daemon, uint32_t pages, uint32_t resident_limit, bool unmaps)
    : world_(world),
      daemon_(daemon),
      frames_(pages),
      resident_limit_(resident_limit),
      unmaps_(unmaps) {}

std::span<Memory::Frame> Memory::frames(PageRange pages) {
  ensure(pages.end() <= frames_.size(), "a range lies within the memory");
  return std::span(frames_).subspan(pages.first, pages.count);
}

void Memory::observe(Observer* observer) {
  observer_ = stopped_ ? nullptr : observer;
  for (size_t i = 0; i < unread_.size(); ++i) deliver_soon();
}

void Memory::stop(Error reason) {
  stopped_ = std::move(reason);
  observer_ = nullptr;
}

void Memory::report_late_fault(PageNo page) {
  unread_.push_back({page, Fault::Kind::read_hole});
  deliver_soon();
}

bool Memory::is_present(PageNo page) const {
  const Frame& frame = frames_.at(page);
  return frame.present && !(hides_protected_pages_ && frame.is_protected);
}

std::vector<PageRange> Memory::present() {
  std::vector<PageRange> runs;
  for (PageNo page = 0; page < pages(); ++page) {
    if (!is_present(page)) continue;
    if (runs.empty() || runs.back().end() != page) runs.push_back({.first = page});
    ++runs.back().count;
  }
  return runs;
}

Result<> Memory::install(PageNo first, ByteView contents) {
  uint32_t count = 0;
  for (Frame& frame : frames({first, static_cast<uint32_t>(contents.size() / kPageSize)})) {
    if (frame.present) violation("page {} is installed over itself", first + count);
    frame.content = content_id_of(contents.substr(count++ * kPageSize, kPageSize));
    frame.present = frame.mapped = true;
    frame.is_protected = frame.is_idle = false;
    ++resident_;
    if (held_pages() > std::max(binding_limit_, resident_limit_ + allowed_excess_))
      violation("over the resident limit of {}", binding_limit_);
    if (allowed_excess_ > 0) binding_limit_ = std::max(binding_limit_, held_pages());
  }
  const PageRange range = range_around(first);
  if (range.end() <= pages() && std::ranges::all_of(frames(range), &Frame::present) &&
      has_khugepaged_ && world_.random().chance(0.1)) {
    for (Frame& frame : frames(range)) frame.is_huge = true;  // As khugepaged may do.
  }
  audit();
  wake({first, count});
  return {};
}

Result<> Memory::install_protected(PageNo first, ByteView contents) {
  const Result<> installed = install(first, contents);
  for (Frame& frame : frames({first, static_cast<uint32_t>(contents.size() / kPageSize)}))
    frame.is_protected = true;
  return installed;
}

bool Memory::protect(PageRange pages) {
  if (world_.random().chance(0.002)) return false;
  for (PageNo page = pages.first; page < pages.end(); ++page) {
    // Linux may collapse a range by itself, so a protected page too can be in a huge one.
    if (!split(range_around(page)) && world_.random().chance(0.5)) return false;
  }
  for (Frame& frame : frames(pages)) frame.is_protected = true;
  return true;
}

void Memory::unprotect(PageRange pages) {
  for (Frame& frame : frames(pages)) frame.is_protected = false;
  wake(pages);
}

void Memory::wake(PageRange pages) {
  for (auto it = waiting_.lower_bound(pages.first); it != waiting_.end() && it->first < pages.end();
       it = waiting_.erase(it)) {
    world_.loop.at(world_.now() + world_.random().spread(1us, 100us),
                   [woken = it->second] { woken.set(); });
  }
}

Bytes Memory::read(PageRange pages) const {
  Bytes contents;
  for (PageNo page = pages.first; page < pages.end(); ++page) {
    contents += contents_of(frames_.at(page).content);
  }
  return contents;
}

std::vector<PageNo> Memory::discard(PageRange pages) {
  audit();
  std::vector<PageNo> staying;
  for (PageNo page = pages.first; page < pages.end(); ++page) {
    Frame& frame = frames_.at(page);
    if (!split(range_around(page))) {
      if (!frame.saved) frame.content = kZeros;
      staying.push_back(page);
      continue;
    }
    if (std::exchange(frame.present, false)) --resident_;
    frame.content = kZeros;
    frame.mapped = false;
  }
  set_resident_limit(resident_limit_);
  return staying;
}

Result<> Memory::collapse(PageRange range) {
  if (world_.random().chance(0.1))
    return fail(world_.random().chance(0.5) ? Code::conflict : Code::io);
  for (Frame& frame : frames(range)) {
    if (!frame.present) violation("a collapse at page {} meets a hole", range.first);
    frame.is_protected = frame.is_idle = false;
    frame.is_huge = frame.mapped = true;
  }
  return {};
}

bool Memory::split(PageRange range) {
  if (!frames_.at(range.first).is_huge) return true;
  if (world_.random().chance(0.3)) return false;
  for (Frame& frame : frames(range)) frame.is_huge = frame.mapped = false;
  return true;
}

void Memory::set_resident_limit(uint32_t pages) {
  resident_limit_ = pages;
  if (resident_ <= pages) binding_limit_ = pages;
}

Task<ContentId> Memory::access(PageNo page, std::optional<ContentId> replacement, int32_t thread) {
  Frame& frame = frames_.at(page);
  while (!frame.present || (replacement && frame.is_protected)) {
    const auto hole = replacement ? Fault::Kind::write_hole : Fault::Kind::read_hole;
    const Fault fault{page, frame.present ? Fault::Kind::write_protected : hole, false, thread};
    // Before the thread sleeps, the kernel looks again only at the page table. So the thread also
    // sleeps on a page that has meanwhile been installed, woken and unmapped.
    if (world_.random().chance(0.02)) {
      co_await world_.loop.sleep(world_.random().spread(1us, 1ms));
      frame.mapped = false;
    }
    unread_.push_back(fault);
    deliver_soon();
    co_await waiting_.emplace(page, Promise<>())->second.future();
  }
  minor_faults_ += !std::exchange(frame.mapped, true);
  frame.is_idle = false;
  co_return std::exchange(frame.content, replacement.value_or(frame.content));
}

Task<> Memory::free(PageRange pages) {
  Future<> done = frees_.emplace_back(pages).done.future();
  daemon_.at(daemon_.now() + world_.random().spread(1us, 200us),
             [asked = free_asked_] { asked.set(); });
  co_await done;
}

Task<PageRange> Memory::next_free() {
  while (frees_.empty()) co_await (free_asked_ = {}).future();
  co_return frees_.front().pages;
}

void Memory::finish_free() {
  world_.loop.at(world_.now() + world_.random().spread(1us, 100us),
                 [done = frees_.front().done] { done.set(); });
  frees_.pop_front();
}

std::vector<bool> Memory::touched(PageRange pages) const {
  std::vector<bool> touched;
  for (PageNo page = pages.first; page < pages.end(); ++page)
    touched.push_back(frames_.at(page).mapped && !frames_.at(page).is_idle);
  return touched;
}

bool Memory::mark_idle(PageRange pages, const std::vector<bool>& which) {
  for (uint32_t i = 0; i < pages.count; ++i) frames_.at(pages.first + i).is_idle |= which[i];
  return true;
}

void Memory::unmap(PageRange pages) {
  for (Frame& frame : frames(pages)) frame.mapped &= !unmaps_;
}

void Memory::deliver_soon() {
  if (!observer_) return;
  daemon_.at(daemon_.now() + world_.random().spread(1us, 50us),
             [self = shared_from_this()] { self->deliver(); });
}

void Memory::deliver() {
  if (!observer_ || unread_.empty()) return;
  const auto end =
      unread_.begin() + static_cast<int64_t>(world_.random().between(1, unread_.size()));
  const std::vector<Fault> faults(unread_.begin(), end);
  unread_.erase(unread_.begin(), end);
  observer_->on_faults(faults, [] {});
}

}  // namespace tierswap::sim
