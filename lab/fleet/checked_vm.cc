#include "fleet/checked_vm.h"

#include <spdlog/spdlog.h>

namespace tierswap {
namespace {

// As in a daemon, workers compress and encrypt all but the smallest batches.
constexpr size_t kMaxPagesSealedOnLoop = 8;

}  // namespace

CheckedVm::CheckedVm(Loop& loop, const MemoryBackend& backend, uint32_t number,
                     const HostShape& shape, GeneratorFigures& figures)
    : loop_(loop),
      backend_(backend),
      number_(number),
      shape_(shape),
      figures_(figures),
      pages_(shape.vm_pages()) {}

void CheckedVm::attach_memory_guest() {
  backend_.space.record_as_memory();
  ensure(backend_.cache.accept_guest({}), "a new VM accepts a new guest");
  backend_.cache.note_guest_checks_versions();
}

Contents CheckedVm::contents_of(PageNo page) const {
  static const PageSample kHalfRandom = PageSample::random(HostShape::kPackedPageBytes);
  static const PageSample kEmpty = PageSample::random(0);
  const bool is_hot = page >= shape_.hot.first && page < shape_.hot.end();
  return {is_hot ? kEmpty : kHalfRandom, number_};
}

Task<uint32_t> CheckedVm::read(PageNo page) {
  pages_[page].is_busy = true;
  const Result<SwappedIn> read = co_await backend_.space.swap_in(page, Need::read);
  pages_[page].is_busy = false;
  ++figures_.checked;
  if (!read) {
    ++figures_.lost;
    co_return 0;
  }
  if (contents_of(page).identify(page, unpacked(read->contents).data()) == pages_[page].holds)
    co_return 1;
  ++figures_.wrong;
  co_return 0;
}

SealedPage CheckedVm::seal(PageNo page, WriteNo write_no, uint32_t salt) const {
  std::array<char, kPageSize> bytes;
  contents_of(page).fill(page, write_no, bytes.data());
  return backend_.batches.seal(page, pack({bytes.data(), bytes.size()}), salt);
}

Task<uint32_t> CheckedVm::write(std::vector<PageNo> pages, Time deadline) {
  for (const PageNo page : pages) pages_[page].is_busy = true;
  const WriteNo write_no = ++last_write_no_;
  std::vector<SealedPage> sealed;
  const auto seal_all = [&, salt = static_cast<uint32_t>(loop_.random())] {
    for (const PageNo page : pages) sealed.push_back(seal(page, write_no, salt));
  };
  if (pages.size() > kMaxPagesSealedOnLoop) {
    co_await loop_.offload(seal_all);
  } else {
    seal_all();
  }

  uint32_t stored = 0;
  while (stored < pages.size()) {
    const Time began = loop_.now();
    const Result<size_t> more =
        co_await backend_.batches.swap_out(std::span(sealed).subspan(stored), deadline);
    if (!more) {
      spdlog::warn("VM {} is refused: {}", number_, more.error().message);
      break;
    }
    stored += *more;
    if (deadline != kNever) deadline += loop_.now() - began;  // As the pager and NBD renew theirs.
  }
  for (const PageNo page : std::span(pages).first(stored)) pages_[page].holds = write_no;
  for (const PageNo page : pages) pages_[page].is_busy = false;
  figures_.refused += pages.size() - stored;
  co_return stored;
}

Task<> CheckedVm::free(PageRange pages) {
  const std::span freed = std::span(pages_).subspan(pages.first, pages.count);
  for (Page& page : freed) page.is_busy = true;
  const Result<> done = co_await backend_.space.free(pages, kNever);
  ensure(done.has_value(), "a free with no deadline succeeds");
  std::ranges::fill(freed, Page{});
}

}  // namespace tierswap
