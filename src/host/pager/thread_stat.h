// What /proc says of another process's threads. `process` is that process's folder there.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/units.h"
#include "io/linux/fd.h"

namespace tierswap {

std::vector<pid_t> threads_of(const Fd& process);

// One reading of a thread's file `stat`.
class ThreadStat {
 public:
  // It fails, and leaves errno at ENOENT, unless the thread is one of the process's.
  static Fd open(const Fd& process, pid_t thread);
  // None once the thread has ended.
  static std::optional<ThreadStat> read(const Fd& file);

  int core() const { return static_cast<int>(field(39)); }
  bool is_real_time() const { return field(40) != 0; }
  bool is_kernels() const;
  // To the nearest tick of the clock.
  bool began_after(Duration since_boot) const;

 private:
  int64_t field(int number) const;  // By its number in proc(5).

  std::array<char, 1024> text_{};
};

}  // namespace tierswap
