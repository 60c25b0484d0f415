#include "host/daemon/guest_records.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "host/daemon/tuning.h"
#include "host/pager/memory_endpoint.h"
#include "io/linux/folder.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPrefix = "guest-";

}  // namespace

pb::VmLimits limits_in(const pb::VmSpec& vm) {
  pb::VmLimits limits;
  limits.set_quota_bytes(vm.quota_bytes());
  limits.set_swap_rate_bytes(vm.swap_rate_bytes());
  return limits;
}

fs::path GuestRecords::file_of(const std::string& vm) const {
  return folder_ / (std::string(kPrefix) + guest_name_of(vm));
}

std::optional<pb::GuestRecord> GuestRecords::read(const std::string& vm) const {
  const Fd file(::open(file_of(vm).c_str(), O_RDONLY | O_CLOEXEC));
  pb::GuestRecord record;
  return file && record.ParseFromFileDescriptor(file.get()) ? std::optional(record) : std::nullopt;
}

// It is not synced, which would hold up the loop.
Result<> GuestRecords::write(const std::string& vm, const pb::GuestRecord& record) const {
  const fs::path draft = file_of("");
  const Fd file(::open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (file && record.SerializeToFileDescriptor(file.get()) &&
      ::rename(draft.c_str(), file_of(vm).c_str()) == 0) {
    return {};
  }
  return fail_errno("cannot write " + file_of(vm).string());
}

void GuestRecords::note_changes(const pb::VmLimits& changes) const {
  std::optional<pb::GuestRecord> record = read(changes.name());
  if (!record) return;
  record->mutable_limits()->MergeFrom(changes);
  if (const Result<> written = write(changes.name(), *record); !written) {
    spdlog::warn("the limits of VM {} will not follow its guest: {}", changes.name(),
                 written.error().message);
  }
}

void GuestRecords::sweep(const std::set<std::string>& vms) const {
  const fs::file_time_type now = fs::file_time_type::clock::now();
  std::error_code error;
  for (const std::string& vm : vms) fs::last_write_time(file_of(vm), now, error);
  const auto files = list_folder(folder_);
  if (!files) return;
  for (const fs::path& file : *files) {
    if (file.filename().native().starts_with(kPrefix) &&
        fs::last_write_time(file, error) < now - tuning::kGuestRecordLifetime && !error) {
      fs::remove(file, error);
    }
  }
}

}  // namespace tierswap
