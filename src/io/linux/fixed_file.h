// Opens a file of a fixed size for one process alone. A new one is written out with zeros first,
// because a sync that has to allocate blocks takes three times as long. It gets its name only when
// whole, so a crash leaves either no file or a good one.
#pragma once

#include <filesystem>

#include "io/linux/fd.h"

namespace tierswap {

// Refuses a file that another process is writing. It refuses one of another size too, except that
// `may_grow` accepts a smaller one, and leaves it as it is.
Result<Fd> open_fixed_file(const std::filesystem::path& path, uint64_t size, bool may_grow = false);

// An empty file beside a new one, which exists before that gets its name. The owner removes it with
// remove_blank_mark() after its first write.
std::filesystem::path blank_mark_of(const std::filesystem::path& path);
Result<> remove_blank_mark(const std::filesystem::path& path);

// Adds zeros to a file of `from` bytes. After a failure, the file has only those.
Result<> extend_file(const Fd& file, const std::filesystem::path& path, uint64_t from,
                     uint64_t size);

}  // namespace tierswap
