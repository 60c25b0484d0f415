// Other ways to swap, for the same guests to be measured against. None adds NVM latency.
#pragma once

#include "bench/service.h"

namespace tierswap {

// One "nbdkit" or "qemu-nbd" for each guest, over a file of its own, with every write durable.
Result<std::unique_ptr<Service>> start_nbd_peer(const ServiceContext& context,
                                                const std::string& server);

// The kernel's own swap: ordinary memory, held to `resident` by a cgroup, over a swap file. With
// shared limits, one cgroup holds all of a host's guests to the sum of theirs. With zswap, each
// host's guests share as much of it as the scenario gives the DRAM tier. This needs root, and
// changes the machine's settings until it is destroyed.
Result<std::unique_ptr<Service>> start_kernel_peer(const ServiceContext& context, bool zswap);

// Creates a file with every block written, since the first write to a block would cost a peer twice
// as much.
Result<> write_out_file(const std::filesystem::path& path, uint64_t bytes,
                        const ServiceContext& context);

}  // namespace tierswap
