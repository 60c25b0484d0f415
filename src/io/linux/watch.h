// Lets coroutines wait on a non-blocking descriptor, which must outlive the Watch and may have only
// one. A wait ends at once if its condition already holds, but always through the loop.
#pragma once

#include "io/linux/linux_loop.h"

namespace tierswap {

class Watch {
 public:
  Watch(LinuxLoop& loop, int fd);
  ~Watch();  // Waits still open never end.

  // These two also end on an error or a hang-up.
  Future<> readable();
  Future<> writable();
  Future<> hung_up();

 private:
  struct Descriptor;
  std::shared_ptr<Descriptor> descriptor_;
};

}  // namespace tierswap
