#include "base/result.h"

#include <cstdio>
#include <cstdlib>

namespace tierswap {

void broken(const char* invariant, std::source_location where) {
  std::fprintf(stderr, "%s:%u: broken invariant: %s\n", where.file_name(), where.line(), invariant);
  std::abort();
}

}  // namespace tierswap
