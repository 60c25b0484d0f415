#include "bench/peers/peers.h"

#include <fcntl.h>

#include "io/linux/fd.h"

namespace tierswap {

Result<> write_out_file(const std::filesystem::path& path, uint64_t bytes,
                        const ServiceContext& context) {
  const Fd file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  // Page by page, or the page cache holds large folios and a small write syncs a whole one.
  const Bytes zeros(kPageSize, '\0');
  bool written = static_cast<bool>(file);
  for (uint64_t offset = 0; written && offset < bytes; offset += zeros.size()) {
    if (offset % (64 * kMiB) == 0 && !context.progress("writing out " + path.filename().string())) {
      return interrupted();
    }
    written = write(file.get(), zeros.data(), zeros.size()) == std::ssize(zeros);
  }
  if (written && fsync(file.get()) == 0) return {};
  return fail_errno("cannot write " + path.string());
}

}  // namespace tierswap
