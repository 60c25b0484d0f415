#include "base/result.h"

#include <cstdio>
#include <cstdlib>

#include "base/log_room.h"

namespace tierswap {

void broken(const char* invariant, std::source_location where) {
  if (log_has_room())
    std::fprintf(stderr, "%s:%u: broken invariant: %s\n", where.file_name(), where.line(),
                 invariant);
  std::abort();
}

}  // namespace tierswap
