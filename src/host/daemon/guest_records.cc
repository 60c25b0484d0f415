#include "host/daemon/guest_records.h"

#include <fcntl.h>

#include "host/daemon/tuning.h"
#include "host/pager/guest_terms.h"
#include "host/pager/memory_endpoint.h"
#include "io/linux/folder.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPrefix = "guest-";

std::optional<pb::GuestRecord> read_record(const fs::path& path) {
  const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  pb::GuestRecord record;
  return file && record.ParseFromFileDescriptor(file.get()) ? std::optional(record) : std::nullopt;
}

}  // namespace

pb::VmLimits limits_in(const pb::VmSpec& vm) {
  pb::VmLimits limits;
  limits.set_quota_bytes(vm.quota_bytes());
  limits.set_swap_rate_bytes(vm.swap_rate_bytes());
  return limits;
}

// One that 0.2.0 or 0.3.0 wrote gets its VM's id at its next update, which is at the latest that
// VM's removal.
bool is_record_of(const pb::VmSpec& vm, const pb::GuestRecord& record) {
  return record.vm_id() == vm.id() || record.vm_id() == 0;
}

std::optional<ClientProcess> launcher_in(const pb::GuestRecord& record) {
  if (!record.has_launcher()) return std::nullopt;
  const pb::GuestRecord::Process& noted = record.launcher();
  return ClientProcess{noted.id(), noted.started(), noted.user(), noted.numbered_in()};
}

// Of a process that the daemon cannot see, it could never tell that it has exited.
void set_launcher(const ClientProcess& launcher, pb::GuestRecord& record) {
  if (!launcher.is_visible()) return;
  pb::GuestRecord::Process& noted = *record.mutable_launcher();
  noted.set_id(launcher.id);
  noted.set_started(launcher.started);
  noted.set_user(launcher.user);
  noted.set_numbered_in(launcher.numbered_in);
}

void list_dimm(const pb::VmSpec& dimm, pb::GuestRecord& of_its_guest) {
  (*of_its_guest.mutable_dimms())[guest_name_of(dimm.name())] = dimm.id();
}

fs::path GuestRecords::file_of(const std::string& name) const {
  return folder_ / (std::string(kPrefix) + guest_name_of(name));
}

std::vector<std::string> GuestRecords::names() const {
  std::vector<std::string> names;
  for (const fs::path& file : list_folder(folder_).value_or(std::vector<fs::path>())) {
    const std::string name = file.filename();
    if (name.starts_with(kPrefix)) names.push_back(name.substr(kPrefix.size()));
  }
  return names;
}

std::optional<pb::GuestRecord> GuestRecords::read(const std::string& name) const {
  return read_record(file_of(name));
}

std::optional<pb::GuestRecord> GuestRecords::read_last_run(const std::string& name) const {
  return read_record(former_record_path(folder_, name)).or_else([&] { return read(name); });
}

bool GuestRecords::lacks(const std::string& name) const {
  return ::access(file_of(name).c_str(), F_OK) != 0 && errno == ENOENT;
}

// A guest that resumes has taken the former limits into its own record.
Result<> GuestRecords::write_at_start(const std::string& name,
                                      const pb::GuestRecord& record) const {
  const fs::path aside = former_record_path(folder_, name);
  std::optional<pb::GuestRecord> former = read_last_run(name);
  if (former && record.ram_bytes() > 0 && !record.start().resumes()) {
    former->clear_launcher();  // Nothing would clear it later.
    const Result<> kept = write_message(aside, *former);
    return kept ? write(name, record) : kept;
  }
  const Result<> written = write(name, record);
  if (written) ::unlink(aside.c_str());
  return written;
}

Result<> GuestRecords::write(const std::string& name, const pb::GuestRecord& record) const {
  return write_message(file_of(name), record);
}

Result<> GuestRecords::update(const std::string& name, const Change& change) const {
  std::optional<pb::GuestRecord> record = read(name);
  if (!record) return {};
  change(*record);
  return write(name, *record);
}

Result<> GuestRecords::update(const pb::VmSpec& vm, const Change& change) const {
  return update(vm.name(), [&](pb::GuestRecord& record) {
    if (!is_record_of(vm, record)) return;
    record.set_vm_id(vm.id());
    change(record);
  });
}

void GuestRecords::sweep(const std::set<std::string>& in_use) const {
  const fs::file_time_type now = fs::file_time_type::clock::now();
  std::error_code error;
  for (const std::string& name : in_use) fs::last_write_time(file_of(name), now, error);
  for (const std::string& name : names()) {
    if (fs::last_write_time(file_of(name), error) < now - tuning::kGuestRecordLifetime && !error) {
      fs::remove(former_record_path(folder_, name), error);
      fs::remove(file_of(name), error);
    }
  }
}

}  // namespace tierswap
