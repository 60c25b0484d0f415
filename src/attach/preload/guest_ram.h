// Finds the blocks of a guest's RAM among a hypervisor's mappings, and makes them one PagedMemory.
// There is one for the process, and any thread may call it.
//
// QEMU reserves addresses for each block of guest memory and then maps it there with MAP_FIXED,
// which it does for nothing else. If the RAM is one block, it is paged where QEMU asked for it.
// Otherwise the blocks are laid end to end in a range of our own, so that the daemon sees one
// memory. That works because QEMU uses the address that mmap() returns, not the one it asked for.
// The host may give the end of that range a second VM, and so a second PagedMemory.
//
// The RAM is never unmapped: other threads may touch it until the process's last instant.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "attach/paged_memory.h"

namespace tierswap::preload {

[[noreturn]] void exit_with_error(std::string_view reason);

// Call it once this process has shown itself to be the QEMU whose options the launcher has read.
void expect_blocks_in_order();

// For the main thread. From now on, a new memory back end is paged if only this QEMU has it, and a
// device is refused if it needs a paged one and gets another, or the reverse.
void note_machine_is_made();

// If these arguments of mmap() are for a block of the RAM, returns where that block is.
std::optional<void*> claim_ram(void* address, size_t bytes, int protection, int flags, int fd);

// Where mmap() should try to put a mapping for which its caller has named no address. It is null
// unless the mapping may be the reservation for a block of the RAM.
void* suggest_address(size_t bytes, int protection);

// Whether munmap() is to do nothing for these arguments. It frees the pages of an unplugged DIMM.
bool keep_mapped(const void* address, size_t bytes);

// With the room for blocks that are plugged in. Empty until the first block has been claimed.
std::span<const char> ram_bytes();
bool is_ram(const void* address);
bool has_ram();  // False in a forked child, which does not inherit it.
// One for each VM that holds a part of it.
void for_each_paged_memory(const std::function<void(const PagedMemory&)>& visit);

// The pages read as zeros afterwards. Fails if they are not whole pages of the RAM.
bool free_ram(const void* address, size_t bytes);

// Whether the hypervisor believes that this file holds some of the RAM. In truth it stays empty,
// and one that is shared is sealed against all writes.
bool stands_for_ram(int fd);

}  // namespace tierswap::preload
