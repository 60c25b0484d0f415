#include "sim/memory.h"

#include "sim/violation.h"

namespace tierswap::sim {

Memory::Memory(World& world, Loop& daemon, uint32_t pages, uint32_t resident_limit,
               bool shares_accessed)
    : world_(world),
      daemon_(daemon),
      frames_(pages),
      resident_limit_(resident_limit),
      shares_accessed_(shares_accessed) {}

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

std::vector<PageRange> Memory::present() const {
  std::vector<PageRange> runs;
  for (PageNo page = 0; page < pages(); ++page) {
    if (!is_present(page)) continue;
    if (runs.empty() || runs.back().end() != page) runs.push_back({.first = page});
    ++runs.back().count;
  }
  return runs;
}

Result<uint32_t> Memory::install(PageNo first, ByteView contents) {
  if (advice_under_way_ > 0) return 0;
  uint32_t count = 0;
  for (Frame& frame : frames({first, static_cast<uint32_t>(contents.size() / kPageSize)})) {
    if (frame.present) violation("page {} is installed over itself", first + count);
    frame.content = content_id_of(contents.substr(count++ * kPageSize, kPageSize));
    frame.present = true;
    frame.is_protected = false;
    if (++resident_ > binding_limit_) violation("over the resident limit of {}", binding_limit_);
  }
  wake({first, count});
  return count;
}

bool Memory::protect(PageRange pages) {
  if (advice_under_way_ > 0) return false;
  for (Frame& frame : frames(pages)) frame.is_protected = true;
  return true;
}

bool Memory::unprotect(PageRange pages) {
  if (advice_under_way_ > 0) return false;
  for (Frame& frame : frames(pages)) frame.is_protected = false;
  wake(pages);
  return true;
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

void Memory::discard(PageRange pages) {
  for (Frame& frame : frames(pages)) {
    if (std::exchange(frame.present, false)) --resident_;
    frame.content = kZeros;
  }
  set_resident_limit(resident_limit_);
}

void Memory::set_resident_limit(uint32_t pages) {
  resident_limit_ = pages;
  if (resident_ <= pages) binding_limit_ = pages;
}

Task<ContentId> Memory::access(PageNo page, std::optional<ContentId> replacement) {
  Frame& frame = frames_.at(page);
  while (!frame.present || (replacement && frame.is_protected)) {
    const Fault hole = replacement ? Fault::write_hole : Fault::read_hole;
    report(Faulted{page, frame.present ? Fault::write_protected : hole});
    co_await waiting_.emplace(page, Promise<>())->second.future();
  }
  frame.accessed = true;
  co_return std::exchange(frame.content, replacement.value_or(frame.content));
}

Task<> Memory::free(PageRange pages) {
  co_await advise(pages);
  co_await world_.loop.sleep(world_.random().spread(1us, 2ms));
  discard(pages);
}

Task<> Memory::unmap() { return advise(std::nullopt); }

Task<> Memory::advise(std::optional<PageRange> freed) {
  const Promise<> heard;
  ++advice_under_way_;
  report(Advised{freed, heard});
  co_await heard.future();
  co_await world_.loop.sleep(world_.random().spread(1us, 200us));
  --advice_under_way_;
}

void Memory::report(std::variant<Faulted, Advised> event) {
  unread_.push_back(std::move(event));
  deliver_soon();
}

void Memory::deliver_soon() {
  if (!observer_) return;
  daemon_.at(daemon_.now() + world_.random().spread(1us, 50us),
             [self = shared_from_this()] { self->deliver(); });
}

void Memory::deliver() {
  if (!observer_ || unread_.empty()) return;
  const auto event = std::move(unread_.front());
  unread_.pop_front();
  if (const auto* faulted = std::get_if<Faulted>(&event)) {
    return observer_->on_fault(faulted->page, faulted->fault);
  }
  const auto& [freed, heard] = std::get<Advised>(event);
  if (freed) {
    discard(*freed);
    for (Frame& frame : frames(*freed)) frame.saved = false;
    observer_->on_free(*freed);
  }
  heard.set();
}

}  // namespace tierswap::sim
