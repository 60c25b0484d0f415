// Which kernels may page a guest's memory.
//
// The pager write-protects a page before it saves it. Linux can do that for shared memory
// since 5.19, but at first made such a page writable again when it moved it, as compaction and NUMA
// balancing do. A store could then go unseen, and be lost with the eviction. "mm/userfaultfd:
// enable writenotify while userfaultfd-wp is enabled for a VMA" mended that in 6.1.8 and 6.2.
#pragma once

#include <sys/utsname.h>

#include <string_view>

#include "base/result.h"

namespace tierswap {

utsname running_kernel();

// Takes what `uname -r` and `uname -v` print.
Result<> check_kernel(std::string_view release, std::string_view build);

// Whether paged memory may have huge pages. Before Linux 6.4, collapsing small pages into a huge
// one filled the holes among them with zeros, and khugepaged may do that at any time. 6.6 is the
// first long-term kernel that refuses to.
Result<> check_collapse(std::string_view release);

}  // namespace tierswap
