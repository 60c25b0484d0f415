// Holds one more reference to a page of a memfd, so that the kernel neither moves that page nor
// makes it a part of a huge one. The reference is a pipe's. Any thread may call it.
#pragma once

#include <array>
#include <functional>
#include <mutex>

#include "attach/memfd.h"

namespace tierswap {

class PageHolder {
 public:
  explicit PageHolder(const Fd& memory);  // Which outlives it.

  bool works() const { return bool{pipe_[0]}; }  // False at the limit on open files.

  // It first waits for a move that is under way. A hole stays one. False, with nothing run, if the
  // page cannot be read.
  [[nodiscard]] bool while_held(PageNo page, const std::function<void()>& action) const;

  // On Linux 6.1, has_page() takes a page that the kernel is moving for a hole. This does not.
  bool is_present(PageNo page) const;

 private:
  const Fd& memory_;
  std::array<Fd, 2> pipe_;
  mutable std::mutex turn_;
};

}  // namespace tierswap
