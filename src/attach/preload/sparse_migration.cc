#include "attach/preload/sparse_migration.h"

#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>

#include "attach/blank_pages.h"
#include "attach/preload/blank_target.h"
#include "attach/preload/guest_ram.h"

namespace qemu {

struct MemoryRegion;
struct RamBlock;
enum class Precopy : int { setup = 0, after_bitmap_sync = 2 };  // NOLINT(*-enum-size)
enum class RunState : int { in_migrate = 1 };                   // NOLINT(*-enum-size)
struct Notifier {
  int (*notify)(Notifier*, const Precopy* event);
  std::array<void*, 2> links;
};

#pragma GCC visibility push(default)
extern "C" {
[[gnu::weak]] void precopy_add_notifier(Notifier*);
[[gnu::weak]] void qemu_guest_free_page_hint(void* address, size_t bytes);
[[gnu::weak]] bool migrate_postcopy_ram();
[[gnu::weak]] bool migrate_ram_is_ignored(RamBlock*);
[[gnu::weak]] bool ramblock_is_ignored(RamBlock*);  // Its former name.
[[gnu::weak]] int qemu_ram_foreach_block(int (*visit)(RamBlock*, void*), void*);
[[gnu::weak]] bool runstate_check(RunState);
[[gnu::weak]] int qemu_ram_get_fd(RamBlock*);
[[gnu::weak]] char* qemu_ram_get_host_addr(RamBlock*);
[[gnu::weak]] uintptr_t qemu_ram_get_used_length(RamBlock*);
[[gnu::weak]] MemoryRegion* memory_region_from_host(void* address, uintptr_t* offset);
[[gnu::weak]] void memory_region_set_dirty(MemoryRegion*, uint64_t offset, uint64_t bytes);
}
#pragma GCC visibility pop

}  // namespace qemu

namespace tierswap::preload {
namespace {

using namespace qemu;

bool (*is_ignored)(RamBlock*);
std::atomic<bool> is_on;
// Each migration has a new thread. `savevm`, whose pages are loaded into memory that is in use,
// runs on the main one and sends no ping.
thread_local bool is_target_blank;
thread_local bool has_bitmaps;

// For the part of those bytes in each block that migrates. The others have no bitmap to change.
void for_each_part(std::span<char> bytes, void (*action)(void* address, size_t bytes)) {
  auto visit = [&](RamBlock* block) {
    char* const host = qemu_ram_get_host_addr(block);
    char* const start = std::max(host, bytes.data());
    char* const end = std::min(host + qemu_ram_get_used_length(block), bytes.data() + bytes.size());
    if (start < end && !is_ignored(block)) action(start, end - start);
    return 0;
  };
  qemu_ram_foreach_block(
      [](RamBlock* block, void* each) { return (*static_cast<decltype(visit)*>(each))(block); },
      &visit);
}

void mark_dirty(void* address, size_t bytes) {
  uintptr_t offset = 0;
  MemoryRegion* region = memory_region_from_host(address, &offset);
  memory_region_set_dirty(region, offset, bytes);
}

// The target of a post-copy would ask for a page that was left out, and never get it.
bool is_thread_of_precopy() {
  std::array<char, 16> name{};
  ::pthread_getname_np(::pthread_self(), name.data(), name.size());
  const std::string_view thread(name.data());
  return (thread == "live_migration" || thread == "mig/src/main") && !migrate_postcopy_ram();
}

// Until its guest has arrived, nothing else that QEMU sends can look like a pong. A block that is
// paged at the source need not be so here, and then is sure to have zeros only if it has no file.
bool awaits_guest_with_blank_ram() {
  const auto has_file = [](RamBlock* block, void* /*nothing*/) -> int {
    return !is_ram(qemu_ram_get_host_addr(block)) && qemu_ram_get_fd(block) >= 0;
  };
  if (!runstate_check(RunState::in_migrate) || qemu_ram_foreach_block(has_file, nullptr) != 0)
    return false;
  bool is_blank = true;
  for_each_paged_memory([&](const PagedMemory& memory) { is_blank &= is_all_blank(memory); });
  return is_blank;
}

// A set-up is also announced if it has failed before it had bitmaps. At no later moment may a page
// be left out, since the target may have older contents of it.
int on_precopy(Notifier* /*self*/, const Precopy* event) {
  has_bitmaps |= *event == Precopy::after_bitmap_sync;
  if (*event != Precopy::setup || !has_bitmaps || !is_target_blank) return 0;
  const PagesToSend migration{
      .remove = [](std::span<char> bytes) { for_each_part(bytes, qemu_guest_free_page_hint); },
      .add = [](std::span<char> bytes) { for_each_part(bytes, mark_dirty); }};
  for_each_paged_memory(
      [&](const PagedMemory& memory) { leave_out_blank_pages(memory, migration); });
  return 0;
}

bool are_exported(auto*... functions) { return ((functions != nullptr) && ...); }

}  // namespace

void make_migrations_sparse() {
  static Notifier notifier{on_precopy};
  is_ignored = migrate_ram_is_ignored != nullptr ? migrate_ram_is_ignored : ramblock_is_ignored;
  is_on = has_ram() &&
          are_exported(precopy_add_notifier, qemu_guest_free_page_hint, migrate_postcopy_ram,
                       is_ignored, runstate_check, qemu_ram_foreach_block, qemu_ram_get_fd,
                       qemu_ram_get_host_addr, qemu_ram_get_used_length, memory_region_from_host,
                       memory_region_set_dirty);
  if (is_on) precopy_add_notifier(&notifier);
}

// The wait for the pong is here, since newer QEMUs hold their global lock during the set-up.
ssize_t send_and_greet(int socket, const msghdr& message, int flags) {
  if (const auto pong = is_on ? replace_pong(message, awaits_guest_with_blank_ram) : std::nullopt)
    return ::send(socket, pong->data(), pong->size(), flags);
  const ssize_t sent = ::syscall(SYS_sendmsg, socket, &message, flags);
  if (is_on && sent > 0 && !has_bitmaps && is_ping(message) && is_thread_of_precopy())
    is_target_blank = await_word_of_blank_ram(socket);
  return sent;
}

}  // namespace tierswap::preload
