// Measures what one unpaged QEMU, or its launcher, has yet to touch, and where that must lie. Any
// thread may call it. It blocks as a census does, and opens no file that the process names.
#pragma once

#include "host/pager/untouched_ram.h"

namespace tierswap {

// What is known of where one QEMU's mappings are bound. To find that out walks its page tables.
struct KnownBindings {
  std::map<uint64_t, uint64_t> regions;  // The size of each mapping of RAM, by its address.
  std::map<uint64_t, NodeSet> nodes;     // Of those that are strictly bound.
  bool is_confirmed = false;             // By a second look, since QEMU maps first and binds then.
};

// Its RAM is what it has mapped, so with plugged DIMMs and files on tmpfs, or what was announced if
// that is more. Huge pages, files on a disk and virtio-mem are left out. `root` holds proc. It
// fails with `not_found` if the process has ended. Pass the same `known` each time.
Result<UntouchedRam> measure_unpaged_ram(pid_t process, uint64_t announced_bytes,
                                         KnownBindings& known,
                                         const std::filesystem::path& root = "/");

// The nodes in a text such as "0-2,5" or "[0,2]".
NodeSet parse_nodes(std::string_view text);

}  // namespace tierswap
