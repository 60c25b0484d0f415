// Reads the kernel's count of references to a page of a memfd, with a BPF program. A process has
// one, which any thread may call. It never waits. See journal/bugs/1595.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "attach/memfd.h"

namespace tierswap {

class ReferenceCounter {
 public:
  static constexpr int kMaxCount = 14;

  // The first call loads it, which needs CAP_BPF and CAP_PERFMON, or CAP_SYS_ADMIN, and a kernel
  // with BTF. `unreachable` means that a shortage was in the way, which the next process may not
  // meet.
  static Result<const ReferenceCounter*> get();

  // The references besides those of the file and its mappings. Nothing is known of a hole, or of a
  // page that the kernel is moving or has swapped out. A part of a huge page never has none.
  // More than kMaxCount count as that.
  std::optional<int> others(const Fd& memory, PageNo page) const {
    return others(memory, std::span(&page, 1))[0];
  }
  std::vector<std::optional<int>> others(const Fd& memory, std::span<const PageNo> pages) const;

 private:
  explicit ReferenceCounter(Fd program) : program_(std::move(program)) {}
  static Result<ReferenceCounter> load();
  Result<> try_out() const;

  Fd program_;
};

}  // namespace tierswap
