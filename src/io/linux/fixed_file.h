// Opens a file of a fixed size for one process alone. A new one is written out with zeros first,
// because a sync that has to allocate blocks takes three times as long. It gets its name only when
// whole, so a crash leaves either no file or a good one.
#pragma once

#include <filesystem>

#include "io/linux/fd.h"

namespace tierswap {

// A file of another size is refused, except that `may_grow` has zeros added to a smaller one.
Result<Fd> open_fixed_file(const std::filesystem::path& path, uint64_t size, bool may_grow = false);

}  // namespace tierswap
