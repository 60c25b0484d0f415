#include "io/linux/fixed_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/statvfs.h>

#include <thread>

#include "base/size.h"
#include "base/units.h"
#include "io/linux/tuning.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

Result<Fd> open_locked(const fs::path& path, int flags) {
  Fd file(::open(path.c_str(), O_RDWR | O_CLOEXEC | flags, 0600));
  if (!file) return fail_errno("cannot open " + path.native());
  for (Duration waited{}; ::flock(file.get(), LOCK_EX | LOCK_NB) != 0; waited += 2ms) {
    if (errno != EWOULDBLOCK) return fail_errno("cannot lock " + path.native());
    if (waited >= tuning::kNvmLockTimeout) {
      return fail(Code::conflict,
                  fmt::format("{} is in use by another process; stop it, or choose another folder",
                              path.parent_path().native()));
    }
    std::this_thread::sleep_for(2ms);
  }
  return file;
}

// The folder may be new too.
Result<> sync_name(const fs::path& path) {
  for (const fs::path& folder : {path.parent_path(), path.parent_path().parent_path()}) {
    const Fd handle(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (handle && ::fsync(handle.get()) != 0) return fail_errno("cannot sync " + folder.native());
  }
  return {};
}

// Zero or an errno.
int write_zeros(int file, uint64_t from, uint64_t size) {
  if (::ftruncate(file, static_cast<off_t>(from)) != 0) return errno;
  // Allocating first fails early, without filling a file system that others use too.
  struct statvfs disk{};
  if (::fstatvfs(file, &disk) == 0 && disk.f_bavail * disk.f_frsize < size - from) return ENOSPC;
  if (::fallocate(file, 0, 0, static_cast<off_t>(size)) != 0 && errno != EOPNOTSUPP) return errno;
  const Bytes zeros(tuning::kZeroFillWriteBytes, '\0');
  for (uint64_t done = from; done < size;) {
    const ssize_t written =
        ::pwrite(file, zeros.data(), std::min(tuning::kZeroFillWriteBytes, size - done),
                 static_cast<off_t>(done));
    if (written < 0) return errno;
    done += written;
  }
  return ::fsync(file) == 0 ? 0 : errno;
}

// Keeps the first `from` bytes. After a failure, the file has only those.
Result<> extend(const Fd& file, const fs::path& path, uint64_t from, uint64_t size) {
  const int error = write_zeros(file.get(), from, size);
  if (error == 0) return {};
  std::ignore = ::ftruncate(file.get(), static_cast<off_t>(from));
  if (error != ENOSPC && error != EDQUOT) return fail_errno("cannot write " + path.native(), error);
  return fail(Code::no_space,
              fmt::format("the disk is too full for the {} of {}; free some space, or lower the "
                          "NVM size",
                          format_size(size), path.native()));
}

Result<> create(const fs::path& path, uint64_t size) {
  std::error_code ignored;
  fs::create_directories(path.parent_path(), ignored);
  const fs::path draft = path.native() + ".new";
  const Result<Fd> file = open_locked(draft, O_CREAT);
  if (!file) return fail(file);
  // Another process got there first, and what we have locked may be the file that it renamed.
  if (fs::exists(path, ignored)) {
    fs::remove(draft, ignored);
    return {};
  }
  if (const Result<> written = extend(*file, path, 0, size); !written) {
    fs::remove(draft, ignored);
    return written;
  }
  if (::rename(draft.c_str(), path.c_str()) != 0) return fail_errno("cannot name " + path.native());
  return {};
}

}  // namespace

Result<Fd> open_fixed_file(const fs::path& path, uint64_t size, bool may_grow) {
  std::error_code ignored;
  const fs::path full = fs::absolute(path, ignored);
  if (!fs::exists(full, ignored)) {
    if (const Result<> created = create(full, size); !created) return fail(created);
  }
  Result<Fd> file = open_locked(full, 0);
  if (!file) return file;
  if (const uint64_t found = fs::file_size(full, ignored); found < size && may_grow) {
    if (const Result<> grown = extend(*file, full, found, size); !grown) return fail(grown);
  } else if (found != size) {
    return fail(
        Code::invalid,
        fmt::format(
            "{} holds {} bytes, not the {} asked for, and cannot {}; set the NVM size back, or "
            "choose another folder",
            full.native(), found, size, found < size ? "grow" : "shrink"));
  }
  // A predecessor may have died between a write, or the renaming, and its sync.
  if (::fdatasync(file->get()) != 0) return fail_errno("cannot sync " + full.native());
  if (const Result<> named = sync_name(full); !named) return fail(named);
  return file;
}

}  // namespace tierswap
