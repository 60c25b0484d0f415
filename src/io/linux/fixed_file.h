// Opens a file of a fixed size for one process alone. A new one is written out with zeros first,
// because a sync that has to allocate blocks takes three times as long. It gets its name only when
// whole, so a crash leaves either no file or a good one.
#pragma once

#include <filesystem>

#include "io/linux/fd.h"

namespace tierswap {

// An NVM file or a block device, as it was when it was opened.
struct FoundStorage {
  Fd descriptor;
  uint64_t size = 0;
  bool is_new = false;
};

// Refuses a file that another process is writing. It refuses one of another size too, except that
// `may_grow` accepts a smaller one, and leaves it as it is. With `uncached`, the zeros of a new one
// do not stay in the page cache.
Result<Fd> open_fixed_file(const std::filesystem::path& path, uint64_t size, bool may_grow = false,
                           bool uncached = false);

// Another open file description of the same file, whatever has become of its name.
Fd reopen(const Fd& file, int flags);

// For a file that was opened while another process had it. Takes the lock, and syncs. Fails with
// `conflict` if the lock is still held after a few seconds.
Result<> take_over_file(const Fd& file, const std::filesystem::path& path);

// An empty file beside a new one, which exists before that gets its name. The owner removes it with
// remove_blank_mark() after its first write.
std::filesystem::path blank_mark_of(const std::filesystem::path& path);
Result<> remove_blank_mark(const std::filesystem::path& path);

// Adds zeros to a file of `from` bytes. After a failure, the file has only those.
Result<> extend_file(const Fd& file, const std::filesystem::path& path, uint64_t from,
                     uint64_t size, bool uncached);

// Makes the name of a new file durable. The path is absolute.
Result<> sync_name(const std::filesystem::path& path);

}  // namespace tierswap
