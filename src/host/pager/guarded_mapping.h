// A mapping in which a hardware memory error, or a file that has been cut short, does not end the
// process. The access goes on with a page of zeros in place of the bad one. So ask is_damaged()
// after reading, and before acting on what was read. Any thread may use it.
#pragma once

#include <memory>

#include "attach/memfd.h"

namespace tierswap {

class GuardedMapping {
 public:
  GuardedMapping() = default;
  explicit GuardedMapping(Mapping mapping);

  bool is_empty() const { return !guard_; }
  bool is_damaged() const;
  template <class T>
  T* as(uint64_t offset = 0) const {
    return mapping_.as<T>(offset);
  }

 private:
  struct Guard;
  struct Release {
    void operator()(Guard* guard) const;
  };

  Mapping mapping_;
  std::unique_ptr<Guard, Release> guard_;
};

}  // namespace tierswap
