// Measures what one unpaged QEMU, or its launcher, has yet to touch, and where that must lie. Any
// thread may call it. It blocks as a census does, and opens no file that the process names.
#pragma once

#include "host/pager/untouched_ram.h"

namespace tierswap {

// Its RAM is what it has mapped, so with plugged DIMMs and files on tmpfs, or what was announced if
// that is more. Huge pages, files on a disk and virtio-mem are left out. `root` holds proc. It
// fails with `not_found` if the process has ended.
Result<UntouchedRam> measure_unpaged_ram(pid_t process, uint64_t announced_bytes,
                                         const std::filesystem::path& root = "/");

// The nodes in a text such as "0-2,5" or "[0,2]".
NodeSet parse_nodes(std::string_view text);

}  // namespace tierswap
