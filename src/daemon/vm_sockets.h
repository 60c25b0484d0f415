// The two ways in to each VM of one shard. It belongs to the shard's loop.
#pragma once

#include <map>

#include "daemon/config.h"
#include "format/messages.pb.h"
#include "front/memory/memory_endpoint.h"
#include "front/nbd/nbd_export.h"

namespace tierswap {

// Fails on a name that cannot safely be part of a path and a URI.
Result<pb::VmSockets> socket_paths(const std::filesystem::path& folder, const std::string& vm);

class VmSockets {
 public:
  VmSockets(LinuxLoop& loop, const HostConfig& config, nbd::Borrowed& borrowed)
      : loop_(loop), config_(config), borrowed_(borrowed) {}

  void open(SwapSpace& space);
  void close(SwapSpace& space);

  // Whether opening the VM's sockets went well.
  Result<> outcome(const std::string& vm) const;

  MemoryEndpoint& memory(const std::string& opened_vm) { return *pairs_.at(opened_vm)->memory; }

 private:
  struct Pair {
    std::unique_ptr<Tenancy> tenancy;
    std::unique_ptr<NbdExport> disk;
    std::unique_ptr<MemoryEndpoint> memory;
  };

  Result<Pair> open_pair(SwapSpace& space);

  LinuxLoop& loop_;
  const HostConfig& config_;
  nbd::Borrowed& borrowed_;
  std::map<std::string, Result<Pair>> pairs_;
};

}  // namespace tierswap
