#include "host/swap/disk_clients.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <csignal>
#include <fstream>

namespace tierswap {
namespace {

// If a process id has been reused, the VM merely seems to be in use, which is the safe mistake.
bool may_be_alive(pid_t process) {
  return process <= 0 || ::kill(process, 0) == 0 || errno != ESRCH;
}

std::string process_name(pid_t process) {
  return process > 0 ? fmt::format("process {}", process) : "a process in another PID namespace";
}

}  // namespace

Result<> DiskClients::remember_in(const std::filesystem::path& file) {
  file_ = Fd(::open(file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  if (!file_) return fail_errno("cannot open " + file.string());
  std::ifstream listed(file);
  for (pid_t process = 0; listed >> process;) {
    if (may_be_alive(process)) expected_.insert(process);
  }
  save();
  return {};
}

void DiskClients::add(pid_t process) {
  connected_.insert(process);
  expected_.erase(process);
  save();
}

void DiskClients::remove(pid_t process) {
  connected_.erase(connected_.find(process));
  save();
}

std::optional<std::string> DiskClients::describe_one() const {
  if (!connected_.empty()) return process_name(*connected_.begin()) + " is connected to its disk";
  const auto absent = std::ranges::find_if(expected_, may_be_alive);
  if (absent == expected_.end()) return std::nullopt;
  return process_name(*absent) + " was connected to its disk when the host daemon last stopped";
}

// No sync is needed, because a reboot ends the clients too. All lines have the same length, so a
// crash before the truncation leaves only whole lines.
void DiskClients::save() const {
  if (!file_) return;
  std::set<pid_t> all = expected_;
  all.insert(connected_.begin(), connected_.end());
  std::string lines;
  for (const pid_t process : all) lines += fmt::format("{:10}\n", process);
  if (::pwrite(file_.get(), lines.data(), lines.size(), 0) == std::ssize(lines)) {
    std::ignore = ::ftruncate(file_.get(), std::ssize(lines));
  }
}

}  // namespace tierswap
