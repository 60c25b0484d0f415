#include "attach/copy_guard.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <array>
#include <boost/endian/arithmetic.hpp>

#include "attach/swap_disk.h"
#include "io/linux/fd.h"

namespace tierswap::attach {
namespace {

using Big32 = boost::endian::big_uint32_t;
using Big64 = boost::endian::big_uint64_t;

constexpr uint8_t kFeatureBit = 63;
constexpr uint64_t kFeature = uint64_t{1} << kFeatureBit;
constexpr uint64_t kLostFeature = kFeature >> 1;

// The start of an image of no bytes, as QEMU's docs/interop/qcow2.txt describes it.
struct Header {
  std::array<char, 4> magic{'Q', 'F', 'I', '\xfb'};
  Big32 version = 3;
  std::array<char, 12> backing_file{};
  Big32 cluster_bits = 9;
  std::array<char, 24> size_and_l1_table{};
  Big64 refcount_table_offset = 512;  // Past the end of the file, where QEMU reads zeros.
  Big32 refcount_table_clusters = 1;
  std::array<char, 12> snapshots{};
  Big64 incompatible_features = 0;
  Big64 compatible_features = 0;
  Big64 autoclear_features = 0;
  Big32 refcount_order = 4;
  Big32 header_length = 104;

  // An extension that names the feature.
  Big32 extension_type = 0x6803f857;
  Big32 extension_length = 48;
  uint8_t feature_type = 0;
  uint8_t feature_bit = kFeatureBit;
  std::array<char, 46> feature_name{"the tierswap swap disk was not copied"};
};
static_assert(sizeof(Header) == 160);

}  // namespace

Result<> write_guard(const std::string& nbd_socket, CopyState state) {
  Header header{.incompatible_features = state == CopyState::incomplete ? kFeature : 0,
                .compatible_features = state == CopyState::complete ? 0 : kFeature};
  if (state == CopyState::lost) header.compatible_features = kLostFeature;
  const std::string path = guard_path(nbd_socket);
  const Fd file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  if (file && ::write(file.get(), &header, sizeof header) == sizeof header) return {};
  return fail_errno("cannot write " + path);
}

Result<CopyState> read_guard(const std::string& nbd_socket) {
  const std::string path = guard_path(nbd_socket);
  const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW));
  if (!file && errno == ENOENT) return CopyState::complete;
  Header header;
  if (!file || ::read(file.get(), &header, sizeof header) != sizeof header) {
    return fail_errno("cannot read " + path);
  }
  if (header.incompatible_features != 0) return CopyState::incomplete;
  if (header.compatible_features == kLostFeature) return CopyState::lost;
  return header.compatible_features != 0 ? CopyState::awaited : CopyState::complete;
}

Result<> mark_copy_lost(const std::string& nbd_socket) {
  if (::access(guard_path(nbd_socket).c_str(), F_OK) != 0 && errno == ENOENT) return {};
  const Result<CopyState> state = read_guard(nbd_socket);
  if (!state) return fail(state);
  if (*state == CopyState::complete) return write_guard(nbd_socket, CopyState::lost);
  const std::string progress = progress_path(nbd_socket);
  if (::unlink(progress.c_str()) == 0 || errno == ENOENT) return {};
  return fail_errno("cannot remove " + progress);
}

Result<> mark_arriving(const Fd& guard) {
  if (::flock(guard.get(), LOCK_SH | LOCK_NB) == 0) return {};
  return fail_errno("cannot lock the guard of a migration");
}

Result<Fd> take_arrival_lock(const std::string& nbd_socket) {
  const std::string path = arrival_lock_path(nbd_socket);
  Fd lock(::open(path.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC | O_NOFOLLOW, 0600));
  if (!lock || ::flock(lock.get(), LOCK_SH | LOCK_NB) != 0)
    return fail_errno("cannot lock " + path);
  return lock;
}

Result<> accept_arrival_lock(const Fd& lock) {
  if (::ftruncate(lock.get(), 1) == 0) return {};
  return fail_errno("cannot mark the lock of a migration");
}

bool is_marked_arriving(const std::string& nbd_socket) {
  struct stat lock{};
  const bool is_accepted =
      ::stat(arrival_lock_path(nbd_socket).c_str(), &lock) == 0 && lock.st_size > 0;
  const std::string path = is_accepted ? arrival_lock_path(nbd_socket) : guard_path(nbd_socket);
  const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW));
  return file && ::flock(file.get(), LOCK_EX | LOCK_NB) != 0;
}

GuardOptions guard_options(const std::string& nbd_socket, size_t number) {
  const std::string node = fmt::format("tierswap-guard{}", number);
  return {fmt::format("driver=qcow2,node-name={},read-only=on,file.driver=file,file.filename={}",
                      node, with_doubled_commas(guard_path(nbd_socket))),
          fmt::format("driver=raw,node-name={0}-user,read-only=on,file={0}", node)};
}

}  // namespace tierswap::attach
