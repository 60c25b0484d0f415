#include "host/pager/page_holder.h"

#include <fcntl.h>

namespace tierswap {

PageHolder::PageHolder(const Fd& memory) : memory_(memory) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) == 0) pipe_ = {Fd(ends[0]), Fd(ends[1])};
}

bool PageHolder::while_held(PageNo page, const std::function<void()>& action) const {
  const std::scoped_lock lock(turn_);
  auto offset = static_cast<loff_t>(page * kPageSize);
  if (::splice(memory_.get(), &offset, pipe_[1].get(), nullptr, 1, 0) != 1) return false;
  action();
  char byte = 0;
  ensure(::read(pipe_[0].get(), &byte, 1) == 1, "a pipe gives back what it holds");
  return true;
}

// A hole can always be read.
bool PageHolder::is_present(PageNo page) const {
  bool is_found = has_page(memory_, page);
  return is_found || !while_held(page, [&] { is_found = has_page(memory_, page); }) || is_found;
}

}  // namespace tierswap
