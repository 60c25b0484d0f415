#include "etcd/disk_files.h"

#include <fcntl.h>

#include "io/linux/fd.h"

namespace tierswap {

namespace fs = std::filesystem;

bool is_absent(const fs::path& file) {
  return ::access(file.c_str(), F_OK) != 0 && errno == ENOENT;
}

Result<FileContents> read_contents(const fs::path& file) {
  const Fd fd(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  if (!fd && errno == ENOENT) return fail(Code::not_found, "there is no " + file.string());
  if (!fd) return fail_errno("cannot open " + file.string());
  const Bytes zeros(64 * kKiB, 0);
  Bytes buffer = zeros;
  FileContents contents;
  for (ssize_t size = 0; (size = ::read(fd.get(), buffer.data(), buffer.size())) != 0;
       contents.size += size) {
    if (size < 0) return fail_errno("cannot read " + file.string());
    const ByteView piece(buffer.data(), size);
    if (zeros.starts_with(piece)) continue;
    contents.before_zeros.resize(contents.size);
    contents.before_zeros += piece.substr(0, piece.find_last_not_of('\0') + 1);
  }
  return contents;
}

Result<Bytes> read_whole(const fs::path& file) {
  Result<FileContents> contents = read_contents(file);
  if (!contents) return fail(contents);
  contents->before_zeros.resize(contents->size);
  return std::move(contents->before_zeros);
}

Result<> sync_path(const fs::path& path) {
  const Fd fd(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!fd || ::fsync(fd.get()) != 0) return fail_errno("cannot sync " + path.string());
  return {};
}

Result<> remove_durably(const fs::path& file) {
  // In a read-only folder, unlink() would not say that the file is absent.
  if (is_absent(file)) return {};
  if (::unlink(file.c_str()) != 0) return fail_errno("cannot remove " + file.string());
  return sync_path(file.parent_path() / ".");
}

}  // namespace tierswap
