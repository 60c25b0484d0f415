// What a host remembers of each guest that a launcher has started: who it is, and its limits. Each
// record is a file in the socket folder, named after the guest, so it outlives the guest's QEMU,
// its transient VM and the daemon, but not a reboot. A DIMM that has a VM of its own also has a
// record of its own, which its guest's lists. Only the control loop uses them.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <set>

#include "base/result.h"
#include "format/messages.pb.h"
#include "host/swap/client_process.h"

namespace tierswap {

// Those that a VM keeps by itself.
pb::VmLimits limits_in(const pb::VmSpec& vm);

// VMs of one name, and the transient ones of a guest of that name, all have the same file.
bool is_record_of(const pb::VmSpec& vm, const pb::GuestRecord& record);

std::optional<ClientProcess> launcher_in(const pb::GuestRecord& record);
void set_launcher(const ClientProcess& launcher, pb::GuestRecord& record);
void list_dimm(const pb::VmSpec& dimm, pb::GuestRecord& of_its_guest);

class GuestRecords {
 public:
  using Change = std::function<void(pb::GuestRecord&)>;

  explicit GuestRecords(std::filesystem::path folder) : folder_(std::move(folder)) {}

  std::vector<std::string> names() const;
  // `name` is a guest's, or that of any of its VMs.
  std::optional<pb::GuestRecord> read(const std::string& name) const;
  // The same, but it passes over boots that have not been admitted.
  std::optional<pb::GuestRecord> read_last_run(const std::string& name) const;
  bool lacks(const std::string& name) const;  // Not if its record merely cannot be read.
  Result<> write_at_start(const std::string& name, const pb::GuestRecord& record) const;
  // These do nothing if the guest, or this very VM, has no record.
  Result<> update(const std::string& name, const Change& change) const;
  Result<> update(const pb::VmSpec& vm, const Change& change) const;
  // Removes the records that have long been out of use. `in_use` names those that are not now.
  void sweep(const std::set<std::string>& in_use) const;

 private:
  Result<> write(const std::string& name, const pb::GuestRecord& record) const;
  std::filesystem::path file_of(const std::string& name) const;

  std::filesystem::path folder_;
};

}  // namespace tierswap
