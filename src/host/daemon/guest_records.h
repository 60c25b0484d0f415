// What a host remembers of each guest that a launcher has started: who it is, and its limits. Each
// record is a file in the socket folder, named after the guest, so it outlives the guest's QEMU,
// its transient VM and the daemon, but not a reboot. Only the control loop uses them.
#pragma once

#include <filesystem>
#include <optional>
#include <set>

#include "base/result.h"
#include "format/messages.pb.h"

namespace tierswap {

// Those that a VM keeps by itself.
pb::VmLimits limits_in(const pb::VmSpec& vm);

class GuestRecords {
 public:
  explicit GuestRecords(std::filesystem::path folder) : folder_(std::move(folder)) {}

  std::optional<pb::GuestRecord> read(const std::string& vm) const;
  Result<> write(const std::string& vm, const pb::GuestRecord& record) const;
  // Call it after a VM's limits have been changed.
  void note_changes(const pb::VmLimits& changes) const;
  // Removes the records of guests that have long had no VM. `vms` are those that there are now.
  void sweep(const std::set<std::string>& vms) const;

 private:
  std::filesystem::path file_of(const std::string& vm) const;

  std::filesystem::path folder_;
};

}  // namespace tierswap
