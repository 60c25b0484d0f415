#include "attach/preload/guest_ram.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <fstream>
#include <map>
#include <mutex>
#include <set>

#include "attach/launch_message.h"
#include "attach/paged_memory.h"
#include "attach/preload/plugged_ram.h"
#include "attach/preload/post_copy.h"
#include "attach/preload/qemu_objects.h"
#include "attach/preload/sparse_migration.h"
#include "attach/preload/syscall_filter.h"
#include "attach/preload_env.h"
#include "attach/tell_user.h"
#include "attach/tuning.h"
#include "base/limits.h"
#include "base/size.h"
#include "io/linux/fd.h"

namespace tierswap::preload {
namespace {

// QEMU leaves a guard page after each block, and then unmaps the rest of what it had reserved.
constexpr size_t kGuardBytes = 2 * kPageSize;

// The hypervisor's children inherit the filter that guards the RAM's addresses, and have other
// things there. So the RAM begins at a random place in a range where Linux puts nothing unasked:
// programs lie above 85 TiB, and libraries above those or below 43 TiB. A machine with fewer
// addresses ignores the suggestion. So does Linux if the place is taken, so a range of our own,
// which can be 24 TiB long, begins above the hypervisor's reservations.
struct Zone {
  uint64_t first;
  uint64_t bytes;
};
constexpr Zone kForReservations{uint64_t{48} << 40, uint64_t{8} << 40};
constexpr Zone kForOwnRange{uint64_t{57} << 40, uint64_t{3} << 40};

void* random_address_in(Zone zone) {
  uint64_t random = 0;
  std::ignore = ::getrandom(&random, sizeof random, GRND_NONBLOCK);
  const uint64_t address = zone.first + random % zone.bytes / kHugePageSize * kHugePageSize;
  return reinterpret_cast<void*>(address);  // NOLINT(*-int-to-ptr)
}

std::string text_in(const char* variable) {
  const char* text = std::getenv(variable);
  return text == nullptr ? "" : text;
}

uint64_t number_in(const char* variable) {
  return std::strtoull(text_in(variable).c_str(), nullptr, 10);
}

struct Claims {
  std::recursive_mutex mutex;  // Attaching calls mmap() again.
  std::vector<Block> expected = parse_blocks(text_in(kBlocks));
  uint64_t total_bytes = ram_bytes_of(expected);  // Zero while it is not known.
  bool is_qemu = false;
  bool attaching = false;
  std::map<uint64_t, uint64_t> blocks;  // The offset and the size of each that is claimed.
  uint64_t claimed_bytes = 0;
  std::set<std::pair<dev_t, ino_t>> files;
};

// It is never destroyed, since hooks run until the process's last instant.
Claims& claims() {
  static auto* const all = new Claims;  // NOLINT(*-owning-memory)
  return *all;
}

std::atomic<PagedMemory*> ram;
std::atomic<pid_t> owner_of_ram;
std::atomic<PagedMemory*> end_of_ram;  // It follows `ram`, if the RAM is in two VMs.
std::atomic<uint64_t> range_bytes;     // Those, and then the room for `plugged`.
std::atomic<PluggedRam*> plugged;
std::atomic<bool> is_machine_made;
std::atomic<bool> is_carved;  // Whether the RAM is several blocks, in a range of our own.

uint64_t offset_in_ram(const void* address) {
  return reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(ram_bytes().data());
}

bool has_argument(auto matches) {
  std::ifstream words("/proc/self/cmdline");
  for (std::string word; std::getline(words, word, '\0');) {
    if (matches(word)) return true;
  }
  return false;
}

// For a program whose options the launcher has not seen, such as a QEMU that a script starts.
bool may_have_several_blocks() {
  return has_argument([](const std::string& word) {
    return word.contains("memory-backend-") || word.ends_with("-readconfig");
  });
}

// The launcher cannot name this process to the check, since it may have started only its parent.
void submit_to_arrival_check() {
  if (std::getenv(kArrivalMonitor) == nullptr) {
    if (!has_argument([](auto& word) { return word == "-incoming" || word == "--incoming"; }))
      return;
    exit_with_error(
        "its migration could not be checked; give QEMU and its options to `tierswap run` itself, "
        "and not in a script");
  }
  if (::getpid() == 1) {
    exit_with_error(
        "its migration could not be checked, since the first process of a PID namespace cannot be "
        "stopped; start it from another");
  }
  const Fd monitor(static_cast<int>(number_in(kArrivalMonitor)));
  pollfd lifeline{.fd = static_cast<int>(number_in(kArrivalLifeline))};
  // Another thread writes the monitor's greeting about now, which stops this process. QEMU handles
  // the SIGCONT that follows, and that interrupts even a poll which does not wait.
  if (::fcntl(lifeline.fd, F_SETOWN, ::getpid()) != 0 ||
      ::fcntl(monitor.get(), F_SETOWN, ::getpid()) != 0 ||
      TEMP_FAILURE_RETRY(::poll(&lifeline, 1, 0)) != 0) {
    exit_with_error("the check of its migration has ended");
  }
}

// QEMU maps a block with pmem=on once more if MAP_SYNC is refused. Only one call may count.
bool will_be_refused(int protection, int flags, int fd) {
  if ((flags & MAP_SYNC) == 0) return false;
  void* trial = ::mmap(nullptr, kPageSize, protection, flags & ~MAP_FIXED, fd, 0);
  if (trial != MAP_FAILED) ::munmap(trial, kPageSize);
  return trial == MAP_FAILED;
}

// Ticks the block off, if it is expected.
bool is_block_of_ram(Claims& all, size_t bytes, int protection) {
  const uint64_t min_bytes = number_in(kMinRamBytes);
  const bool is_large =
      min_bytes > 0 && bytes >= min_bytes && protection == (PROT_READ | PROT_WRITE);
  if (all.total_bytes == 0) {
    if (!is_large) return false;
    if (may_have_several_blocks()) {
      exit_with_error(
          "it may be in several blocks; give QEMU and its options to `tierswap run` itself, and "
          "not in a script");
    }
    all.total_bytes = bytes;
    return true;
  }
  const auto found = std::ranges::find(all.expected, bytes, &Block::bytes);
  if (found == all.expected.end()) {
    // QEMU maps all RAM before any firmware, so no guest starts if the launcher has misread it.
    if (all.is_qemu && all.claimed_bytes < all.total_bytes) {
      exit_with_error(fmt::format(
          "QEMU has mapped {} that its options do not show; give the RAM with -m or -object",
          format_size(bytes)));
    }
    if (is_large || (is_machine_made && bytes >= tuning::kMinPluggedBytes))
      tell_user("tierswap: a further block of {} is not paged\n", format_size(bytes));
    return false;
  }
  const Block block = *found;
  all.expected.erase(found);
  return block.is_ram;
}

// QEMU believes that a shared file holds the RAM, and has many ways to pass it on. Whoever gets
// this one instead can neither map it for writing nor read a zero from it.
Result<> put_sealed_file_at(int fd) {
  const Fd sealed(::memfd_create("tierswap-not-the-ram", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (sealed && ::fcntl(sealed.get(), F_ADD_SEALS, F_SEAL_GROW | F_SEAL_WRITE) == 0 &&
      ::dup3(sealed.get(), fd, O_CLOEXEC) == fd) {
    return {};
  }
  return fail_errno("cannot replace its file");
}

// The paged memory takes the file's place, so the file must mean nothing to anyone.
Result<> replace_file(Claims& all, int fd, int flags) {
  if ((flags & MAP_ANONYMOUS) != 0) return {};
  struct stat file{};
  struct statfs system{};
  if (::fstat(fd, &file) != 0 || ::fstatfs(fd, &system) != 0)
    return fail(Code::invalid, "its file is closed");
  if (system.f_type == HUGETLBFS_MAGIC) {
    return fail(Code::invalid, "it is in huge pages, and pages are evicted 4 KiB at a time");
  }
  if (!S_ISREG(file.st_mode) || file.st_blocks > 0) {
    return fail(Code::invalid,
                "its file has contents, which the guest would not see; name a folder instead");
  }
  if ((flags & MAP_SHARED) != 0 && file.st_nlink > 0) {
    return fail(
        Code::invalid,
        "it is shared through a named file, in which other processes would not find it; use "
        "share=off, or memory-backend-memfd");
  }
  if ((flags & MAP_SHARED) != 0) {
    if (const int seals = ::fcntl(fd, F_GET_SEALS); seals > 0 && (seals & F_SEAL_WRITE) != 0)
      return fail(Code::invalid, "its file is sealed, as is one that another paged QEMU passes on");
    if (const Result<> replaced = put_sealed_file_at(fd); !replaced) return replaced;
    ::fstat(fd, &file);
  }
  all.files.emplace(file.st_dev, file.st_ino);
  return {};
}

// A back end is mapped before any device is named for it. So it is paged if that could harm no
// device, and check_device() decides later. virtio-mem reserves nothing for its block, most of
// which may never be used.
bool may_become_dimm(const Claims& all, size_t bytes, int protection, int flags) {
  // With --preconfig, QEMU runs its main loop before it maps the last of its RAM.
  if (all.claimed_bytes < all.total_bytes &&
      std::ranges::count(all.expected, bytes, &Block::bytes) > 0)
    return false;
  if (plugged == nullptr || !is_machine_made || ::gettid() != ::getpid() ||
      bytes < tuning::kMinPluggedBytes || protection != (PROT_READ | PROT_WRITE) ||
      (flags & MAP_NORESERVE) != 0) {
    return false;
  }
  const std::optional<MemoryBackEnd> back_end = back_end_being_mapped();
  return back_end && !(back_end->is_shared && back_end->has_given_file);
}

Result<> check_device(std::string_view driver, const MemoryBackEnd& back_end) {
  const bool is_paged = is_ram(back_end.memory);
  if (driver == "pc-dimm" && !is_paged) {
    return fail(
        Code::invalid,
        fmt::format("tierswap: '{}' is not paged, so it cannot be a paged guest's DIMM. Give QEMU "
                    "and its maxmem to tierswap itself, and make the back end with object-add: of "
                    "{} or more, without reserve=off or huge pages, and not in a shared or "
                    "non-empty file",
                    back_end.id, format_size(tuning::kMinPluggedBytes)));
  }
  if (driver == "ivshmem-plain" && is_paged && back_end.is_shared) {
    return fail(Code::invalid,
                fmt::format("tierswap: '{}' is paged, so a peer would not see its memory. Name a "
                            "file for it, or add it with reserve=off",
                            back_end.id));
  }
  return {};
}

void* plug_in(Claims& all, size_t bytes) {
  all.attaching = true;
  const Result<void*> address = plugged.load()->plug(bytes);
  all.attaching = false;
  if (address) return *address;
  tell_user("tierswap: cannot page another {}: {}\n", format_size(bytes), address.error().message);
  errno = ENOMEM;
  return MAP_FAILED;
}

PagedMemory* attach_part(std::string socket, char* address, uint64_t bytes,
                         uint64_t resident_bytes) {
  auto memory = PagedMemory::attach({.socket = std::move(socket),
                                     .bytes = bytes,
                                     .resident_bytes = resident_bytes,
                                     .kernel_faults = true,
                                     .address = address,
                                     .waits_for_daemon = true});
  if (!memory) exit_with_error(memory.error().message);
  return memory->release();
}

void attach(void* address, size_t first_block_bytes, uint64_t total_bytes) {
  const uint64_t room_bytes =
      std::min(tuning::kAddressesPerPluggableByte * number_in(kPluggableBytes),
               tuning::kMaxPluggedAddresses);
  if (first_block_bytes < total_bytes + room_bytes) {
    address = ::mmap(random_address_in(kForOwnRange), total_bytes + room_bytes + kGuardBytes,
                     PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (address == MAP_FAILED) {
      exit_with_error(
          fmt::format("cannot reserve {} of addresses; lift `ulimit -v`, or lower maxmem",
                      format_size(total_bytes + room_bytes)));
    }
    is_carved = true;
  }
  char* const first = static_cast<char*>(address);
  const auto dimms = launch::DimmVm::parse(text_in(kDimmVm));
  const uint64_t own_bytes = total_bytes - dimms.size_bytes;
  PagedMemory* const own =
      attach_part(text_in(kSocket), first, own_bytes, number_in(kResidentBytes));
  if (dimms.size_bytes > 0)
    end_of_ram =
        attach_part(dimms.socket, first + own_bytes, dimms.size_bytes, dimms.resident_bytes);
  range_bytes = total_bytes + room_bytes;
  owner_of_ram = ::getpid();
  ram = own;
  if (room_bytes > 0) {
    plugged = new PluggedRam(  // NOLINT(*-owning-memory)
        {first + total_bytes, room_bytes}, std::filesystem::path(text_in(kSocket)).parent_path(),
        text_in(kGuestName), dimms.size_bytes > 0 ? 1 : 0);
  }
  if (const Result<> guarded = guard_ram(ram_bytes()); !guarded) {
    exit_with_error(guarded.error().message);
  }
}

bool free_in(PagedMemory& memory, const void* address, size_t bytes) {
  const uint64_t offset = static_cast<const char*>(address) - memory.bytes().data();
  const uint64_t size = memory.bytes().size();
  if (offset % kPageSize != 0 || offset > size || bytes > size - offset) return false;
  const PageRange pages{static_cast<PageNo>(offset / kPageSize),
                        static_cast<uint32_t>(divide_up(bytes, kPageSize))};
  memory.free(pages);
  return true;
}

bool write_report(Report report) {
  const auto pipe = static_cast<int>(number_in(kReportPipe));
  struct stat file{};
  return ::fstat(pipe, &file) == 0 && S_ISFIFO(file.st_mode) &&
         file.st_ino == number_in(kReportInode) && ::write(pipe, &report, 1) == 1;
}

// A runner that is not told kills this process later, when the guest has something to lose. A
// signal alone will not do, since it reaches neither another user nor another PID namespace.
void tell_runner() {
  const auto runner = static_cast<pid_t>(number_in(kRunner));
  if (runner == 0 || write_report(Report::ram_found) || ::kill(runner, kRamFoundSignal) == 0)
    return;
  exit_with_error("`tierswap run` is out of reach; let QEMU inherit its open files");
}

}  // namespace

void exit_with_error(std::string_view reason) {
  tell_user("tierswap: cannot page the guest's RAM: {}\n", reason);
  ::_exit(EXIT_FAILURE);
}

void expect_blocks_in_order() {
  const std::scoped_lock lock(claims().mutex);
  claims().is_qemu = true;
  write_report(Report::in_qemu);
}

void note_machine_is_made() {
  if (is_machine_made.load(std::memory_order_relaxed)) return;
  is_machine_made = true;
  check_plugged_devices(check_device);
  make_migrations_sparse();
  if (std::getenv(kSourceNeverSwitches) != nullptr)
    turn_post_copy_into_pre_copy(number_in(kSourceNeverSwitches) == 1);
}

std::optional<void*> claim_ram(void* address, size_t bytes, int protection, int flags, int fd) {
  // An allocator's own mappings end here, before anything is allocated or locked.
  if ((flags & MAP_FIXED) == 0 || protection == PROT_NONE) return std::nullopt;
  if (will_be_refused(protection, flags, fd)) return std::nullopt;
  Claims& all = claims();
  const std::scoped_lock lock(all.mutex);
  if (all.attaching) return std::nullopt;
  if (may_become_dimm(all, bytes, protection, flags) && replace_file(all, fd, flags))
    return plug_in(all, bytes);
  if (!is_block_of_ram(all, bytes, protection)) return std::nullopt;
  // Before attaching, which waits for as long as the daemon is away.
  if (ram == nullptr) tell_runner();
  if (protection != (PROT_READ | PROT_WRITE)) exit_with_error("it is read-only");
  if (const Result<> free = replace_file(all, fd, flags); !free)
    exit_with_error(free.error().message);
  if (ram == nullptr) {
    submit_to_arrival_check();
    all.attaching = true;
    attach(address, bytes, all.total_bytes);
    all.attaching = false;
  }
  const uint64_t offset = std::exchange(all.claimed_bytes, all.claimed_bytes + bytes);
  all.blocks[offset] = bytes;
  return &ram.load()->bytes()[offset];
}

// This is called from within allocators, so it allocates nothing.
void* suggest_address(size_t bytes, int protection) {
  if (protection != PROT_NONE || ram != nullptr) return nullptr;
  const char* min_bytes = std::getenv(kMinRamBytes);
  if (min_bytes == nullptr || bytes < std::strtoull(min_bytes, nullptr, 10)) return nullptr;
  return random_address_in(kForReservations);
}

bool keep_mapped(const void* address, size_t bytes) {
  const uint64_t offset = offset_in_ram(address);
  if (!is_carved) return is_ram(address);
  if (ram == nullptr || offset >= ram_bytes().size() + kGuardBytes) return false;
  if (plugged != nullptr) plugged.load()->unplug(address);
  std::unique_lock lock(claims().mutex);
  const auto block = claims().blocks.extract(offset);
  lock.unlock();
  if (block && bytes >= block.mapped()) free_ram(address, block.mapped());
  return true;
}

std::span<const char> ram_bytes() {
  const PagedMemory* memory = ram;
  if (memory == nullptr) return {};
  return {memory->bytes().data(), range_bytes.load()};
}

bool has_ram() { return owner_of_ram == ::getpid(); }

bool is_ram(const void* address) { return offset_in_ram(address) < ram_bytes().size(); }

void for_each_paged_memory(const std::function<void(const PagedMemory&)>& visit) {
  for (const PagedMemory* memory : {ram.load(), end_of_ram.load()}) {
    if (memory != nullptr) visit(*memory);
  }
  if (plugged == nullptr) return;
  for (const auto& block : plugged.load()->blocks()) visit(*block);
}

bool free_ram(const void* address, size_t bytes) {
  const std::shared_ptr<PagedMemory> block =
      plugged == nullptr ? nullptr : plugged.load()->block_at(address);
  PagedMemory* const end = end_of_ram;
  if (block || end == nullptr) return free_in(block ? *block : *ram, address, bytes);
  const uint64_t offset = offset_in_ram(address);
  const uint64_t border = offset_in_ram(end->bytes().data());
  if (offset >= border) return free_in(*end, address, bytes);
  const uint64_t before = std::min<uint64_t>(bytes, border - offset);
  return (before == bytes || free_in(*end, end->bytes().data(), bytes - before)) &&
         free_in(*ram, address, before);
}

bool stands_for_ram(int fd) {
  struct stat file{};
  if (ram == nullptr || ::fstat(fd, &file) != 0) return false;
  const std::scoped_lock lock(claims().mutex);
  return claims().files.contains({file.st_dev, file.st_ino});
}

}  // namespace tierswap::preload
