#include "io/linux/fixed_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/statvfs.h>

#include <csignal>
#include <thread>

#include "base/size.h"
#include "base/units.h"
#include "io/linux/tuning.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

Result<> lock(const Fd& file, const fs::path& path) {
  for (Duration waited{}; ::flock(file.get(), LOCK_EX | LOCK_NB) != 0; waited += 2ms) {
    if (errno != EWOULDBLOCK) return fail_errno("cannot lock " + path.native());
    if (waited >= tuning::kNvmLockTimeout) {
      return fail(Code::conflict,
                  fmt::format("{} is in use by another process. Stop that; or if a daemon has just "
                              "ended, its drive hangs, so start again once that answers",
                              path.parent_path().native()));
    }
    std::this_thread::sleep_for(2ms);
  }
  return {};
}

Result<Fd> open_locked(const fs::path& path, int flags) {
  Fd file(::open(path.c_str(), O_CLOEXEC | flags, 0600));
  if (!file) return fail_errno("cannot open " + path.native());
  if (const Result<> locked = lock(file, path); !locked) return fail(locked);
  return file;
}

// A copy that is under way may have its full length already, with holes that are filled in later.
// The kernel grants a read lease only while nobody has the file open for writing. Where leases are
// not to be had at all, this passes.
Result<> check_nobody_writes(const fs::path& path) {
  const Result<Fd> file = open_locked(path, O_RDONLY);
  if (!file) return fail(file);
  ::fcntl(file->get(), F_SETSIG, SIGURG);  // If the lease is broken. SIGIO would end the process.
  for (Duration waited{}; ::fcntl(file->get(), F_SETLEASE, F_RDLCK) != 0 && errno == EAGAIN;
       waited += 2ms) {
    if (waited >= tuning::kNvmLockTimeout) {
      return fail(Code::conflict,
                  fmt::format("another process has {} open for writing. Nothing on it has been "
                              "changed. If that is a copy, let it finish, and start again",
                              path.native()));
    }
    std::this_thread::sleep_for(2ms);
  }
  return {};
}

// Zero or an errno.
int write_zeros(int file, uint64_t from, uint64_t size, bool uncached) {
  if (::ftruncate(file, static_cast<off_t>(from)) != 0) return errno;
  // Allocating first fails early, without filling a file system that others use too.
  struct statvfs disk{};
  if (::fstatvfs(file, &disk) == 0 && disk.f_bavail * disk.f_frsize < size - from) return ENOSPC;
  // The length grows only with the zeros, so the next start finishes what a kill has interrupted.
  if (::fallocate(file, FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(size)) != 0 &&
      errno != EOPNOTSUPP)
    return errno;
  const Bytes zeros(tuning::kZeroFillWriteBytes, '\0');
  for (uint64_t done = from, dropped = from; done < size;) {
    const ssize_t written =
        ::pwrite(file, zeros.data(), std::min(tuning::kZeroFillWriteBytes, size - done),
                 static_cast<off_t>(done));
    if (written < 0) return errno;
    done += written;
    if (uncached && (done == size || done - dropped >= tuning::kMaxCachedZeroBytes)) {
      if (::fdatasync(file) != 0) return errno;
      ::posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
      dropped = done;
    }
  }
  return ::fsync(file) == 0 ? 0 : errno;
}

Result<> create(const fs::path& path, uint64_t size, bool uncached) {
  std::error_code ignored;
  fs::create_directories(path.parent_path(), ignored);
  const fs::path draft = path.native() + ".new";
  const Result<Fd> file = open_locked(draft, O_RDWR | O_CREAT);
  if (!file) return fail(file);
  // Another process got there first, and what we have locked may be the file that it renamed.
  if (fs::exists(path, ignored)) {
    fs::remove(draft, ignored);
    return {};
  }
  if (const Result<> written = extend_file(*file, path, 0, size, uncached); !written) {
    fs::remove(draft, ignored);
    return written;
  }
  const fs::path mark = blank_mark_of(path);
  if (!Fd(::open(mark.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)))
    return fail_errno("cannot create " + mark.native());
  if (const Result<> marked = sync_name(mark); !marked) return marked;
  if (::rename(draft.c_str(), path.c_str()) != 0) return fail_errno("cannot name " + path.native());
  return {};
}

}  // namespace

// The folder may be new too.
Result<> sync_name(const fs::path& path) {
  for (const fs::path& folder : {path.parent_path(), path.parent_path().parent_path()}) {
    const Fd handle(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (handle && ::fsync(handle.get()) != 0) return fail_errno("cannot sync " + folder.native());
  }
  return {};
}

fs::path blank_mark_of(const fs::path& path) { return path.native() + ".blank"; }

Result<> remove_blank_mark(const fs::path& path) {
  std::error_code ignored;
  const fs::path mark = fs::absolute(blank_mark_of(path), ignored);
  if (::unlink(mark.c_str()) == 0) return sync_name(mark);
  return errno == ENOENT ? Result<>() : fail_errno("cannot remove " + mark.native());
}

Result<> extend_file(const Fd& file, const fs::path& path, uint64_t from, uint64_t size,
                     bool uncached) {
  const int error = write_zeros(file.get(), from, size, uncached);
  if (error == 0) return {};
  std::ignore = ::ftruncate(file.get(), static_cast<off_t>(from));
  if (error != ENOSPC && error != EDQUOT) return fail_errno("cannot write " + path.native(), error);
  return fail(Code::no_space,
              fmt::format("the disk is too full for the {} of {}; free some space, or lower the "
                          "NVM size",
                          format_size(size), path.native()));
}

Fd reopen(const Fd& file, int flags) {
  return Fd(::open(("/proc/self/fd/" + std::to_string(file.get())).c_str(), flags | O_CLOEXEC));
}

Result<> take_over_file(const Fd& file, const fs::path& path) {
  if (const Result<> locked = lock(file, path); !locked) return locked;
  return ::fdatasync(file.get()) == 0 ? Result<>() : fail_errno("cannot sync " + path.native());
}

Result<Fd> open_fixed_file(const fs::path& path, uint64_t size, bool may_grow, bool uncached) {
  std::error_code ignored;
  const fs::path full = fs::absolute(path, ignored);
  if (!fs::exists(full, ignored)) {
    if (const Result<> created = create(full, size, uncached); !created) return fail(created);
  }
  if (!fs::is_regular_file(full, ignored)) {
    return fail(Code::invalid, full.native() +
                                   " is not a regular file. To use a block device, remove that "
                                   "name, and set `nvm_device`");
  }
  if (const Result<> finished = check_nobody_writes(full); !finished) return fail(finished);
  Result<Fd> file = open_locked(full, O_RDWR);
  if (!file) return file;
  if (const uint64_t found = fs::file_size(full, ignored);
      found != size && !(found < size && may_grow)) {
    return fail(
        Code::invalid,
        fmt::format(
            "{} holds {} bytes, not the {} asked for, and cannot {}; set the NVM size back{}",
            full.native(), found, size, found < size ? "grow" : "shrink",
            found < size ? ". If it is an unfinished copy, finish that instead" : ""));
  }
  // A predecessor may have died between a write, or the renaming, and its sync.
  if (::fdatasync(file->get()) != 0) return fail_errno("cannot sync " + full.native());
  if (const Result<> named = sync_name(full); !named) return fail(named);
  return file;
}

}  // namespace tierswap
